// The rules that a member is editing. They exist only in this page, and veto nothing until they are applied.

import { handleAction, showStatus } from "./actions.js";
import { fetchJson, getToken, loadCachedValue } from "./api.js";
import {
  createBadge,
  createButton,
  createElement,
  createList,
  createNote,
  getElement,
  setContent,
} from "./elements.js";
import { InputError } from "./errors.js";
import { RULE_CHOICES, describeRule } from "./wording.js";

// The member's latest profile, with its memberId.
let profile = null;
// Has baseVersion, baseRules and rules. It is null while it has no change, so that it follows the profile.
let draft = null;
// The skill that the menu selects as soon as it lists it.
let newSkillName = null;

const getRuleKey = (rule) => JSON.stringify(Object.entries(rule).sort());
export const listOtherRules = (rules, others) =>
  rules.filter((rule) => !others.map(getRuleKey).includes(getRuleKey(rule)));
export const hasSameRules = (first, second) =>
  !listOtherRules(first, second).length && !listOtherRules(second, first).length;
export const fetchSkills = () => loadCachedValue("skills", () => fetchJson("/skills"));

export function selectNewSkill(name) {
  newSkillName = name;
}

export function getDraft() {
  const { memberId, version, rules } = profile;
  return { memberId, ...(draft ?? { baseVersion: version, baseRules: rules, rules }) };
}

export function setDraftRules(rules) {
  const changed = { ...getDraft(), rules };
  draft = hasSameRules(rules, changed.baseRules) ? null : changed;
  showDraft();
  // The result of an earlier edit says nothing about this draft.
  showStatus("apply-status", "");
}

// base is a version that this page has saved, and rules are those that the member has requested.
export function rebaseDraft(base, rules) {
  draft = hasSameRules(rules, base.rules) ? null : { baseVersion: base.version, baseRules: base.rules, rules };
  showDraft();
}

// A response that was delayed may have an earlier version than an edit's receipt.
export function setProfile(memberId, latest) {
  if (profile === null || latest.version >= profile.version) profile = { memberId, ...latest };
  if (draft !== null && hasSameRules(draft.rules, profile.rules)) draft = null;
}

export async function loadDraft({ identity, cooperative }) {
  if (identity.member_id === null) return [];
  const [latest, skills] = await Promise.all([fetchJson(`/members/${identity.member_id}/profile`), fetchSkills()]);
  setProfile(identity.member_id, latest);
  showOptions(
    "rule-task",
    cooperative.manifest.model.tasks.map((task) => task.name),
  );
  showOptions(
    "rule-skill",
    skills.filter((skill) => !skill.is_outdated).map((skill) => skill.name),
  );
  if (skills.some((skill) => skill.name === newSkillName)) {
    getElement("rule-skill").value = newSkillName;
    newSkillName = null;
  }
  getElement("editor-card").hidden = false;
  return createDraftContent;
}

export const showDraft = () => setContent("draft", createDraftContent());

function showOptions(id, names) {
  setContent(
    id,
    names.map((name) => createElement("option", { value: name, "data-key": name }, name)),
  );
}

function createDraftContent() {
  const { baseVersion, baseRules, rules } = getDraft();
  const addedRules = listOtherRules(rules, baseRules);
  const createItem = (rule, badges, action, label) => {
    const attributes = { "data-rule": JSON.stringify(rule), "aria-label": `${label}: ${describeRule(rule)}` };
    return [createElement("span", {}, ...badges, describeRule(rule)), createButton(action, label, attributes)];
  };
  const items = [
    ...rules.map((rule) =>
      createItem(
        rule,
        addedRules.includes(rule) ? [createBadge("warning", "Draft"), " "] : [],
        "remove-rule",
        "Remove",
      ),
    ),
    ...listOtherRules(baseRules, rules).map((rule) =>
      createItem(rule, [createBadge("error", "To be removed"), " "], "keep-rule", "Keep"),
    ),
  ];
  const content = [createList(items.length ? items : ["No rules: every update passes."])];
  if (draft === null) return [...content, createNote(`These are the saved rules of version ${baseVersion}.`)];
  const state =
    baseVersion === profile.version
      ? "These changes are not saved, and have no effect yet."
      : `Someone has saved version ${profile.version} since you began. Discard this draft, and begin again from that version.`;
  return [...content, createNote(state), createButton("discard-draft", "Discard the draft")];
}

const getChoice = () => RULE_CHOICES[getElement("rule-choice").value];

function showChoice() {
  const { fields, advice } = getChoice();
  for (const name of ["task", "skill", "limit"])
    getElement(`rule-${name}`).parentElement.hidden = !fields.includes(name);
  setContent("rule-advice", advice);
}

function parseLimit(text) {
  if (!/^\d*[.,]?\d+(e-?\d+)?$/i.test(text) || /^[1-9]\d*,\d{3}$/.test(text)) {
    throw new InputError("Write the limit as a number that is 0 or more, such as 0 or 0.001.");
  }
  const limit = Number(text.replace(",", "."));
  if (!Number.isFinite(limit)) throw new InputError("This limit is too large.");
  return limit;
}

function addRule() {
  const { template, fields } = getChoice();
  const rule = { ...template };
  for (const name of fields) {
    const { value } = getElement(`rule-${name}`);
    rule[name] = name === "limit" ? parseLimit(value.trim()) : value;
  }
  if (rule.skill === "") throw new InputError("This rule needs a skill. Upload its examples first.");
  const { rules } = getDraft();
  if (listOtherRules([rule], rules).length === 0) throw new InputError("The draft already has this rule.");
  setDraftRules([...rules, rule]);
  return `Added to the draft: ${describeRule(rule)}`;
}

function editDraft({ target }) {
  const { action, rule } = target.dataset;
  if (action === undefined) return;
  const { baseRules, rules } = getDraft();
  if (action === "discard-draft") setDraftRules(baseRules);
  if (action === "remove-rule") setDraftRules(listOtherRules(rules, [JSON.parse(rule)]));
  if (action === "keep-rule") setDraftRules([...rules, JSON.parse(rule)]);
  // The button is gone, or now belongs to another rule.
  getElement("draft").focus();
  showStatus("rule-status", "");
}

setContent(
  "rule-choice",
  RULE_CHOICES.map(({ label }, index) => createElement("option", { value: index }, label)),
);
showChoice();
getElement("rule-choice").addEventListener("change", showChoice);
// Signing out removes the token first, and must always clear the page.
addEventListener("beforeunload", (event) => {
  if (draft !== null && getToken() !== null) event.preventDefault();
});
getElement("draft").addEventListener("click", editDraft);
handleAction("rule-form", "submit", "rule-status", addRule);
