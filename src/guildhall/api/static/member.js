// The selected member's status, balance and expected share, and what limits its earnings.

import { fetchCachedJson, fetchJson } from "./api.js";
import { createBadge, createElement, createHeading, createList, createMetric, createNote } from "./elements.js";
import { formatCount, formatInteger, formatPercent, formatRange } from "./format.js";
import { createStatusBadges, getNetCredit } from "./members.js";
import { describeSettlementLimit } from "./wording.js";

// The share is the member's amount in a settlement preview of this revenue.
const PREVIEW_REVENUE_CENTS = 1e9;

export async function loadMemberStatus({ selection }) {
  const member = await fetchJson(`/members/${selection.member}`);
  const badges = createStatusBadges(member);
  const nodes = Object.values(member.nodes).filter((node) => node.certificate_serials.length > 0);
  const size = ` ${formatCount(nodes.length, "node")}, ${formatCount(member.sample_count, "sample")}`;
  return createNote(badges.length ? badges : createBadge("success", "enrolled"), size);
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
  const path = `/months/${month}/settlement/preview?revenue_cents=${PREVIEW_REVENUE_CENTS}`;
  const preview = await fetchCachedJson(path);
  const cents = new Map(Object.entries(preview.amounts)).get(selection.member) ?? 0;
  const details = [
    `If the month ended now (steps: ${formatRange(preview.start_step, preview.end_step)}).`,
    describeSettlementLimit(preview, selection.member),
  ];
  const share = formatPercent(cents, PREVIEW_REVENUE_CENTS);
  return createMetric(`Expected share of ${month}`, share, details.join(" "));
}

export async function loadExplanation({ selection }) {
  const explanation = await fetchCachedJson(`/members/${selection.member}/explanation`);
  const counts = [explanation.applied_count, explanation.entry_count].map(formatInteger);
  const causes = explanation.causes.map((cause) => formatCommands(cause.message));
  return [
    createHeading("What limits earnings"),
    createNote(`${counts.join(" of ")} recent entries were applied.`),
    createList(causes.length ? causes : ["No vetoes, skips or discounts."]),
  ];
}

// The API's messages enclose commands in backticks.
function formatCommands(message) {
  return message.split("`").map((text, index) => (index % 2 ? createElement("code", {}, text) : text));
}
