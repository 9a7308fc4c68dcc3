// The dialog in which a member reviews its draft, signs it if necessary, and applies it.

import { handleAction, showStatus } from "./actions.js";
import { ApiError, NO_RESPONSE_STATUS, fetchJson, requestRefresh, sendJson } from "./api.js";
import { getDraft, hasSameRules, listOtherRules, setProfile, showDraft } from "./draft.js";
import { createHeading, createList, getElement, setContent } from "./elements.js";
import { InputError } from "./errors.js";
import { createStatement, readSigningKey, signStatement } from "./signing.js";
import { describeRule } from "./wording.js";

const CONFLICT_TEXT = "Someone has changed the rules since you began. Close this, discard the draft and begin again.";

// The draft that the dialog shows. If the edit needs a signature, it also shows statement, which is for context.
let review = null;

function openReview() {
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
  showStatus("review-status", "");
  getElement("review").showModal();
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
    if (error.status === 403 && current.statement === null) return prepareSignature(current, error);
    if (error.status === 409 && (await fetchJson(`/members/${memberId}/profile`)).version !== baseVersion) {
      throw new InputError(CONFLICT_TEXT);
    }
    if (error instanceof ApiError && [NO_RESPONSE_STATUS, 503].includes(error.status)) {
      throw new InputError(
        "The service did not confirm the edit, so it may or may not be saved. Repeating it is safe.",
      );
    }
    throw error;
  }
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
  return "Nothing is saved yet: this change needs your signature.";
}

handleAction("review-open", "click", "apply-status", openReview);
handleAction("review-form", "submit", "review-status", applyDraft);
getElement("review-cancel").addEventListener("click", () => getElement("review").close());
// The page then has no access to the key file.
getElement("review").addEventListener("close", () => getElement("review-form").reset());
