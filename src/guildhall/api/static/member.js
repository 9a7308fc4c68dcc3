// The selected member's status, balance and expected share, and what limits its earnings.

import { fetchCachedJson, fetchJson } from "./api.js";
import { createBadge, createHeading, createList, createMetric, createNote, formatCommands } from "./elements.js";
import { formatCount, formatInteger, formatPercent, formatRange } from "./format.js";
import { createStatusBadges, getNetCredit } from "./members.js";
import { getPreviewPath } from "./preview.js";
import { canReadProfiles, fetchProfile } from "./profile.js";
import { describeRule, listReductions } from "./wording.js";

// The share is the member's amount in a settlement preview of this revenue.
const PREVIEW_REVENUE_CENTS = 1e9;
// A cached pause can be outdated, so the page shows the one in the status. not_due limits nothing.
const OMITTED_CAUSE_CODES = ["paused", "not_due"];
// How the message of a veto identifies its rule.
const VETO_PATTERN = /vetoed by rule (\d+) \(\w+\) of profile version (\d+)/;

export async function loadMemberStatus({ selection }) {
  let member;
  try {
    member = await fetchJson(`/members/${selection.member}`);
  } catch (error) {
    if (error.status === 404) return createNote(`There is no member named ${selection.member}.`);
    throw error;
  }
  const badges = createStatusBadges(member);
  const nodes = Object.values(member.nodes).filter((node) => node.certificate_serials.length > 0);
  const size = ` ${formatCount(nodes.length, "node")}, ${formatCount(member.sample_count, "sample")}`;
  const status = createNote(badges.length ? badges : createBadge("success", "enrolled"), size);
  if (member.recovery_key !== null || !member.is_enrolled) return status;
  const advice = " Whoever has a copy of this member's token can remove its rules until the member runs `guildhall key create`.";
  return [status, createNote(createBadge("warning", "no keys"), formatCommands(advice))];
}

export async function loadBalance({ health, selection }) {
  // The version is that of the table of members, so that the two show the same figure.
  const query = `model_version=${health.status.model_version}`;
  const balance = await fetchJson(`/members/${selection.member}/balance?${query}`);
  const detail = `credit ${formatInteger(balance.credit)} minus penalty ${formatInteger(balance.penalty)}`;
  return createMetric("Net credit of all months", formatInteger(getNetCredit(balance)), detail);
}

export async function loadExpectedShare({ health, selection }) {
  const month = health.status.open_month;
  const preview = await fetchCachedJson(getPreviewPath(month, PREVIEW_REVENUE_CENTS));
  const cents = new Map(Object.entries(preview.amounts)).get(selection.member) ?? 0;
  const details = [
    `If the month ended now (steps: ${formatRange(preview.start_step, preview.end_step)}).`,
    ...listReductions(preview, selection.member),
  ];
  const share = formatPercent(cents, PREVIEW_REVENUE_CENTS);
  return createMetric(`Expected share of ${month}`, share, details.join(" "));
}

export async function loadExplanation({ identity, selection }) {
  const explanation = await fetchCachedJson(`/members/${selection.member}/explanation`);
  const counts = [explanation.applied_count, explanation.entry_count].map(formatInteger);
  const summary = [`${counts.join(" of ")} recent entries were applied.`];
  const notDueCount = explanation.causes.find((cause) => cause.code === "not_due")?.entry_count;
  if (notDueCount) summary.push(`Another ${formatInteger(notDueCount)} lay between visits, which costs nothing.`);
  // The samples of excluded_tasks belong to entries that are counted already.
  const endedCount = explanation.causes
    .filter((cause) => cause.code !== "excluded_tasks")
    .reduce((count, cause) => count - cause.entry_count, explanation.entry_count - explanation.applied_count);
  if (endedCount > 0) summary.push(`Another ${formatInteger(endedCount)} were skipped for causes that have ended.`);
  const causes = explanation.causes.filter((cause) => !OMITTED_CAUSE_CODES.includes(cause.code));
  const profile = canReadProfiles(identity) ? await fetchJson(`/members/${selection.member}/profile`) : null;
  const items = await Promise.all(causes.map((cause) => loadCause(cause, profile?.rules, selection.member)));
  return [
    createHeading("What limits earnings now"),
    createNote(summary.join(" ")),
    createList(items.length ? items : ["No skip, veto or discount limits the earnings now."]),
  ];
}

// currentRules is undefined for a token that cannot read profiles.
async function loadCause({ message }, currentRules, memberId) {
  const [, ruleIndex, version] = message.match(VETO_PATTERN) ?? [];
  if (version === undefined || currentRules === undefined) return formatCommands(message);
  const rule = (await fetchProfile(memberId, version)).rules[ruleIndex];
  const isCurrent = currentRules.some((each) => JSON.stringify(each) === JSON.stringify(rule));
  const label = isCurrent ? "The rule" : "The profile no longer has this rule";
  return [message, createNote(`${label}: ${describeRule(rule)}`)];
}
