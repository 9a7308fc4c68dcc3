// One version of the selected member's profile, and when it applies. A pending one follows the one in force.

import { fetchCachedJson, fetchJson, loadCachedValue } from "./api.js";
import { createBadge, createElement, createHeading, createList, createNote } from "./elements.js";
import { formatInteger } from "./format.js";
import { createLink } from "./selection.js";
import { describeHeldOutGain, describeRule, describeRunningTotal, formatRule } from "./wording.js";

// A replica replays entries for these.
const GAINS_LIFETIME_MS = 5000;

export const canReadProfiles = (identity) => identity.role !== "treasurer";
export const fetchProfile = (memberId, version) => fetchCachedJson(`/members/${memberId}/profile?version=${version}`);

const hasRunningTotal = (rule) => rule.type === "max_total_skill_gain";
const isPending = (profile, modelVersion) => profile.version > 0 && profile.effective_step > modelVersion;

// By member ID, a version that was acknowledged before a moment at which no step was in flight.
const pinnedVersions = new Map();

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
    const step = formatInteger(inForce.effective_step);
    const text = isPending(inForce, modelVersion) ? " in every step from now on" : ` from step ${step}`;
    const measurements = await loadMeasurements(memberId, inForce, modelVersion);
    sections.push(createSection(inForce, [createBadge("success", "In force"), text], measurements));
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

// Uses binary search, because any number of edits can be pending while a step is stalled.
async function findProfileInForce(memberId, latest, modelVersion) {
  if (!isPending(latest, modelVersion) || pinnedVersions.get(memberId) === latest.version) return latest;
  // Paused training may never reach effective_step. This read must follow that of latest.
  if ((await fetchJson("/status")).steps_in_flight === 0) {
    pinnedVersions.set(memberId, latest.version);
    return latest;
  }
  let committedVersion = Math.min(pinnedVersions.get(memberId) ?? 0, latest.version);
  let pendingVersion = latest.version;
  while (pendingVersion - committedVersion > 1) {
    const version = Math.floor((committedVersion + pendingVersion) / 2);
    if (isPending(await fetchProfile(memberId, version), modelVersion)) pendingVersion = version;
    else committedVersion = version;
  }
  return fetchProfile(memberId, committedVersion);
}

// Returns, for each rule of profile, a sentence about its running total or its leak, or an empty string.
function loadMeasurements(memberId, profile, modelVersion) {
  const loadMeasurement = async (rule) => {
    if (rule.is_projected) {
      const path = `/members/${memberId}/held-out-gains`;
      const { gains } = await loadCachedValue(`${path} ${profile.version}`, () => fetchJson(path), GAINS_LIFETIME_MS);
      return Object.hasOwn(gains, rule.skill) ? describeHeldOutGain(gains[rule.skill]) : "";
    }
    if (!hasRunningTotal(rule) || modelVersion === 0) return "";
    return describeRunningTotal(rule, await loadRunningTotals(memberId, profile, modelVersion - 1));
  };
  return Promise.all(profile.rules.map(loadMeasurement));
}

// Returns the totals by skill before step, or before a slightly earlier one.
function loadRunningTotals(memberId, profile, step) {
  return loadCachedValue(`totals of ${memberId} under version ${profile.version}`, async () => {
    const inputs = await fetchJson(`/members/${memberId}/steps/${step}/inputs`);
    return { step, totalsBySkill: new Map(Object.entries(inputs.skill_totals)) };
  });
}

function createSection(profile, state, measurements = []) {
  const rules = profile.rules.map((rule, index) => [
    describeRule(rule),
    createNote(formatRule(rule, index)),
    createElement("p", {}, measurements[index] ?? ""),
  ]);
  return createElement(
    "section",
    { "data-key": profile.version },
    createHeading(`Profile version ${profile.version}`),
    createNote(state),
    createList(rules.length ? rules : ["No rules: every update passes."]),
  );
}
