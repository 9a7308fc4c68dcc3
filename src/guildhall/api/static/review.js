// The dialog in which a member reviews its draft, signs it if necessary, and applies it.

import { handleAction, showStatus } from "./actions.js";
import { ApiError, NO_RESPONSE_STATUS, fetchJson, requestRefresh, sendJson } from "./api.js";
import { getDraft, hasSameRules, listOtherRules, rebaseDraft, setProfile, showDraft } from "./draft.js";
import { createHeading, createList, getElement, setContent } from "./elements.js";
import { InputError } from "./errors.js";
import { fetchProfile } from "./profile.js";
import { createStatement, readSigningKey, signStatement } from "./signing.js";
import { describeRule } from "./wording.js";

const CONFLICT_TEXT = "Someone has changed the rules since you began. Close this, discard the draft and begin again.";
// An expired token, a missing signature, an invalid rule or a limit.
const REFUSAL_STATUSES = [401, 403, 422, 429];

// The draft that the dialog shows. If the edit needs a signature, it also shows statement, which is for context.
let review = null;

function openReview() {
  showReview();
  showStatus("review-status", "");
  getElement("review").showModal();
}

function showReview() {
  const draft = getDraft();
  const [addedRules, removedRules] = [
    listOtherRules(draft.rules, draft.baseRules),
    listOtherRules(draft.baseRules, draft.rules),
  ];
  if (addedRules.length + removedRules.length === 0)
    throw new InputError("The draft has no changes. Add or remove a rule first.");
  const isRelaxation = removedRules.length > 0 || addedRules.some((rule) => rule.is_projected);
  review = { draft, isRelaxation, context: null, statement: null };
  const sections = [
    ["You remove these rules", removedRules],
    ["You add these rules", addedRules],
    ["These rules stay", listOtherRules(draft.rules, addedRules)],
  ].filter(([, rules]) => rules.length > 0);
  setContent("review-title", `Version ${draft.baseVersion + 1} of the rules of ${draft.memberId}`);
  setContent(
    "review-rules",
    sections.flatMap(([title, rules]) => [createHeading(title), createList(rules.map(describeRule))]),
  );
  showSigning();
}

function showSigning() {
  getElement("signing").hidden = review.statement === null;
  setContent("statement", review.statement ?? "");
  setContent("review-submit", review.statement === null ? "Apply" : "Sign and apply");
}

async function applyDraft() {
  const current = review;
  const { memberId, baseVersion, rules } = current.draft;
  const body = { base_version: baseVersion, rules };
  if (current.statement !== null) {
    const [file] = getElement("key-file").files;
    if (file === undefined) throw new InputError("Choose your signing key file first.");
    const key = await readSigningKey(file, current.context);
    body.signed_profile = await signStatement(key, current.statement, current.context);
  }
  let receipt;
  try {
    // With a ticket, a relaxation that is delayed cannot override a later edit.
    receipt = await sendJson("PUT", `/members/${memberId}/profile`, body, { usesTicket: current.isRelaxation });
  } catch (error) {
    if (REFUSAL_STATUSES.includes(error.status) && current.statement === null) return saveAdditions(current, error);
    if (error.status === 409 && (await fetchJson(`/members/${memberId}/profile`)).version !== baseVersion) {
      throw new InputError(CONFLICT_TEXT);
    }
    throw explainTimeout(error);
  }
  showReceipt(memberId, receipt, rules);
}

function explainTimeout(error) {
  if (!(error instanceof ApiError && [NO_RESPONSE_STATUS, 503].includes(error.status))) return error;
  return new InputError("The service did not confirm the edit, so it may or may not be saved. Repeating it is safe.");
}

function showReceipt(memberId, receipt, rules) {
  setProfile(memberId, { ...receipt, rules });
  showDraft();
  getElement("review").close();
  showStatus("rule-status", "");
  showStatus(
    "apply-status",
    `Saved as version ${receipt.version}. No step that begins from now on uses the earlier rules.`,
  );
  requestRefresh();
}

// A new rule must not wait for a key file, nor for a limit that concerns other rules. The rest stays in the draft.
async function saveAdditions(current, refusal) {
  const { memberId, baseVersion, rules } = current.draft;
  let receipt;
  try {
    const body = { base_version: baseVersion, rules, adds_only: true };
    receipt = await sendJson("PUT", `/members/${memberId}/profile`, body);
  } catch (error) {
    if (error.status !== 422) throw error.status === 409 ? new InputError(CONFLICT_TEXT) : explainTimeout(error);
    if (refusal.status !== 403) throw refusal;
    await prepareSignature(current, refusal);
    return "Nothing is saved yet: this change needs your signature.";
  }
  const { kept_rules: keptRules = [], omitted_rules: omittedRules = [] } = receipt;
  const saved = await fetchProfile(memberId, receipt.version);
  setProfile(memberId, saved);
  rebaseDraft(saved, keptRules.length + omittedRules.length > 0 ? rules : saved.rules);
  if (keptRules.length + omittedRules.length === 0) return showReceipt(memberId, receipt, saved.rules);
  requestRefresh();
  showReview();
  const text = `Only the rules that need no key are saved, as version ${receipt.version}. The changes above are not made`;
  showStatus("apply-status", `Version ${receipt.version} has only part of your changes. The rest is in the draft.`);
  if (refusal.status !== 403) throw new InputError(`${text}: ${refusal.message}`);
  await prepareSignature(review, refusal);
  return `${text}, and need your signature.`;
}

// Only an edit that the service refuses without a signature is signed, because a signature lets nodes drop other rules.
async function prepareSignature(current, refusal) {
  const { memberId, baseVersion, baseRules } = current.draft;
  const context = await fetchJson(`/members/${memberId}/signing-context`);
  if (context.signed_profile === null) throw refusal;
  if (context.terms.version !== baseVersion || !hasSameRules(context.terms.rules, baseRules))
    throw new InputError(CONFLICT_TEXT);
  Object.assign(current, { context, statement: createStatement(context, current.draft) });
  showSigning();
  getElement("key-file").focus();
}

handleAction("review-open", "click", "apply-status", openReview);
handleAction("review-form", "submit", "review-status", applyDraft);
getElement("review-cancel").addEventListener("click", () => getElement("review").close());
// The page then has no access to the key file.
getElement("review").addEventListener("close", () => getElement("review-form").reset());
