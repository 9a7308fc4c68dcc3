// One version of the selected member's profile, and when it applies. A pending one follows the one in force.

import { fetchCachedJson, fetchJson, loadCachedValue } from "./api.js";
import { createBadge, createElement, createHeading, createList, createNote } from "./elements.js";
import { formatInteger } from "./format.js";
import { createLink } from "./selection.js";
import { describeRule, describeRunningTotal, formatRule } from "./wording.js";

export const canReadProfiles = (identity) => identity.role !== "treasurer";
export const fetchProfile = (memberId, version) => fetchCachedJson(`/members/${memberId}/profile?version=${version}`);

const hasRunningTotal = (rule) => rule.type === "max_total_skill_gain";
const isPending = (profile, modelVersion) => profile.version > 0 && profile.effective_step >= modelVersion;

export async function loadProfile({ identity, health, selection }) {
  if (!canReadProfiles(identity)) return [];
  const memberId = selection.member;
  const modelVersion = health.status.model_version;
  const latest = await fetchJson(`/members/${memberId}/profile`);
  const version = Number(selection.profile ?? latest.version);
  const profile = version === latest.version ? latest : await fetchProfile(memberId, version);
  const inForce = await findProfileInForce(memberId, latest, modelVersion);
  const sections = [];
  if (version >= inForce.version) {
    const state = [createBadge("success", "In force"), ` from step ${formatInteger(inForce.effective_step)}`];
    sections.push(createSection(inForce, state, await loadRunningTotals(memberId, inForce, modelVersion)));
  }
  if (version > inForce.version) {
    const text = ` applies from step ${formatInteger(profile.effective_step)}, which is not committed yet`;
    sections.push(createSection(profile, [createBadge("warning", "Pending"), text]));
  }
  if (version < inForce.version) {
    const successor = await fetchProfile(memberId, version + 1);
    const text = ` by version ${successor.version} from step ${formatInteger(successor.effective_step)}`;
    sections.push(createSection(profile, [createBadge("skipped", "Replaced"), text]));
  }
  const links = [];
  if (version > 0) links.push(createLink({ profile: version - 1 }, "Previous version"));
  if (version < latest.version) links.push(createLink({ profile: null }, "Latest version"));
  return [...sections, createElement("nav", { "aria-label": "Profile versions" }, links)];
}

// Uses binary search, because any number of edits can be pending during a pause.
async function findProfileInForce(memberId, latest, modelVersion) {
  if (!isPending(latest, modelVersion)) return latest;
  let committedVersion = 0;
  let pendingVersion = latest.version;
  while (pendingVersion - committedVersion > 1) {
    const version = Math.floor((committedVersion + pendingVersion) / 2);
    if (isPending(await fetchProfile(memberId, version), modelVersion)) pendingVersion = version;
    else committedVersion = version;
  }
  return fetchProfile(memberId, committedVersion);
}

// Returns the totals by skill before a recent step, or null if no rule of profile has one.
async function loadRunningTotals(memberId, profile, modelVersion) {
  if (!profile.rules.some(hasRunningTotal)) return null;
  const step = modelVersion - 1;
  return loadCachedValue(`totals of ${memberId} under version ${profile.version}`, async () => {
    const inputs = await fetchJson(`/members/${memberId}/steps/${step}/inputs`);
    return { step, totalsBySkill: new Map(Object.entries(inputs.skill_totals)) };
  });
}

function createSection(profile, state, runningTotals = null) {
  const rules = profile.rules.map((rule, index) => {
    const total = runningTotals && hasRunningTotal(rule) ? describeRunningTotal(rule, runningTotals) : "";
    return [describeRule(rule), createNote(formatRule(rule, index)), createElement("p", {}, total)];
  });
  return createElement(
    "section",
    { "data-key": profile.version },
    createHeading(`Profile version ${profile.version}`),
    createNote(state),
    createList(rules.length ? rules : ["No rules: every update passes."]),
  );
}
