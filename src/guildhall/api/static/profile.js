// One version of the selected member's profile, and when it applies.

import { fetchCachedJson, fetchJson } from "./api.js";
import { createBadge, createElement, createHeading, createList, createNote } from "./elements.js";
import { formatInteger } from "./format.js";
import { createLink } from "./selection.js";
import { describeRule, formatRule } from "./wording.js";

export const canReadProfiles = (identity) => identity.role !== "treasurer";
export const fetchProfile = (memberId, version) => fetchCachedJson(`/members/${memberId}/profile?version=${version}`);

export async function loadProfile({ identity, health, selection }) {
  if (!canReadProfiles(identity)) return [];
  const latest = await fetchJson(`/members/${selection.member}/profile`);
  const version = Number(selection.profile ?? latest.version);
  const profile = version === latest.version ? latest : await fetchProfile(selection.member, version);
  const successor = version < latest.version ? await fetchProfile(selection.member, version + 1) : null;
  const rules = profile.rules.map((rule, index) => [formatRule(rule, index), createNote(describeRule(rule))]);
  const links = [];
  if (version > 0) links.push(createLink({ profile: version - 1 }, "Previous version"));
  if (successor !== null) links.push(createLink({ profile: null }, "Latest version"));
  return [
    createHeading(`Profile version ${version}`),
    createNote(describeState(profile, successor, health.status.model_version)),
    createList(rules.length ? rules : ["No rules: every update passes."]),
    createElement("nav", { "aria-label": "Profile versions" }, links),
  ];
}

function describeState(profile, successor, modelVersion) {
  const step = formatInteger(profile.effective_step);
  if (successor !== null && successor.effective_step < modelVersion) {
    const text = ` by version ${successor.version} from step ${formatInteger(successor.effective_step)}`;
    return [createBadge("skipped", "Replaced"), text];
  }
  if (profile.version > 0 && profile.effective_step >= modelVersion) {
    return [createBadge("warning", "Pending"), ` applies from step ${step}, which is not committed yet`];
  }
  return [createBadge("success", "In force"), ` from step ${step}`];
}
