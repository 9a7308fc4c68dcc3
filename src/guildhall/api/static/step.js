// One step's entries, each with the cause of its result.

import { fetchJson } from "./api.js";
import { createBadge, createElement, createNote, createTable } from "./elements.js";
import { formatCount, formatInteger, formatTime } from "./format.js";
import { MAX_TABLE_ROWS, createMemberLink } from "./members.js";
import { canReadProfiles, fetchProfile } from "./profile.js";
import { createLink } from "./selection.js";
import {
  SKIP_CAUSES,
  describeAppliedUpdate,
  describePeriod,
  describeVeto,
  describeVisit,
  formatRule,
  getResult,
} from "./wording.js";

const COLUMNS = { Member: "name", Result: "", Explanation: "detail", Score: "number" };

export async function loadStep({ identity, cooperative, health, selection }) {
  const modelVersion = health.status.model_version;
  const number = Number(selection.step ?? Math.max(0, modelVersion - 1));
  if (number >= modelVersion) return createNote(`Step ${formatInteger(number)} is not committed yet.`);
  const step = await fetchJson(`/steps/${number}`);
  const summary = [
    `Step ${formatInteger(step.step)}`,
    formatTime(new Date(step.timestamp * 1000), cooperative),
    `month ${step.month}`,
    formatCount(step.entries.length, "member"),
    `hash ${step.hash.slice(0, 16)}`,
  ];
  const isSelected = (entry) => entry.member_id === selection.member;
  step.entries.sort((first, second) => isSelected(second) - isSelected(first));
  if (step.entries.length > MAX_TABLE_ROWS) summary.push(`${MAX_TABLE_ROWS} shown, the selected member first`);
  const rows = await Promise.all(step.entries.slice(0, MAX_TABLE_ROWS).map((entry) => loadCells(entry, identity)));
  return [createNote(summary.join(" · ")), createTable(COLUMNS, rows)];
}

async function loadCells(entry, identity) {
  const cause = createElement("p", { class: "cause" }, await loadCause(entry, identity));
  const details = entry.path.map((visit) => `${describeVisit(visit, entry.step)} `);
  if (entry.period > 1) details.push(`${describePeriod(entry.period)} `);
  if (canReadProfiles(identity)) {
    const changes = { member: entry.member_id, profile: entry.profile_version };
    const attributes = { "data-key": "profile", "data-target": "profile" };
    details.push(createLink(changes, `Profile version ${entry.profile_version}`, attributes));
  }
  const badge = createBadge(getResult(entry).style, getResult(entry).label);
  return [createMemberLink(entry.member_id), badge, [cause, ...details], formatInteger(entry.score)];
}

async function loadCause(entry, identity) {
  if (entry.status === "applied") return describeAppliedUpdate(entry);
  if (entry.status === "skipped") return SKIP_CAUSES[entry.reason];
  if (!canReadProfiles(identity)) return `${formatRule({ type: entry.reason }, entry.rule_index)}.`;
  const profile = await fetchProfile(entry.member_id, entry.profile_version);
  return describeVeto(entry, profile.rules[entry.rule_index]);
}
