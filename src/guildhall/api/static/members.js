// The searchable table of all members, which only staff can read.

import { fetchJson } from "./api.js";
import { createBadge, createTable, getElement, setContent } from "./elements.js";
import { formatCount, formatInteger } from "./format.js";
import { createLink, getSelection } from "./selection.js";

// Refreshing a table of thousands of rows makes the page unresponsive.
export const MAX_TABLE_ROWS = 500;

export const getNetCredit = ({ credit, penalty }) => BigInt(credit) - BigInt(penalty);

export async function loadMembers({ identity, health }) {
  if (identity.member_id !== null) return [];
  // In this order, every listed member has a balance.
  const members = await fetchJson("/members");
  const { balances } = await fetchJson(`/balances?model_version=${health.status.model_version}`);
  const rows = members.map((member) => ({ ...member, ...balances[member.member_id] }));
  rows.sort((first, second) => first.member_id.localeCompare(second.member_id));
  return () => createMemberTable(rows);
}

function createMemberTable(members) {
  const [matches, description] = searchMembers(members, (member) => member.member_id, "member-search");
  setContent("member-count", description);
  return createTable({ Member: "name", "Net credit": "number" }, matches.map(createCells));
}

// Returns the rows to show for the search field inputId, and a description of their number.
export function searchMembers(rows, getMemberId, inputId) {
  const words = getElement(inputId).value.toLowerCase().split(/\s+/);
  const matches = rows.filter((row) => words.every((word) => getMemberId(row).includes(word)));
  const count = `${formatInteger(matches.length)} of ${formatCount(rows.length, "member")}`;
  const omission = matches.length > MAX_TABLE_ROWS ? `. The first ${MAX_TABLE_ROWS} are shown; search for others.` : "";
  return [matches.slice(0, MAX_TABLE_ROWS), count + omission];
}

function createCells(member) {
  const badges = createStatusBadges(member).flatMap((badge) => [" ", badge]);
  return [[createMemberLink(member.member_id), ...badges], formatInteger(getNetCredit(member))];
}

export function createMemberLink(memberId, targetId = "member-card") {
  const attributes = { "data-target": targetId, "aria-current": memberId === getSelection().member };
  return createLink({ member: memberId, entries: null, profile: null }, memberId, attributes);
}

// Returns no badge for a member that takes part in steps.
export function createStatusBadges(member) {
  if (!member.is_enrolled) return [createBadge("skipped", "departed")];
  const badges = [];
  if (member.needs_review) badges.push(createBadge("warning", "suspended"));
  if (member.needs_confirmation) badges.push(createBadge("warning", "profile unconfirmed"));
  return badges;
}
