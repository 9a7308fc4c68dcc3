// One month's settlement and the state of its payouts, or its preview for a revenue.

import { fetchCachedJson, fetchJson } from "./api.js";
import { createBadge, createElement, createMetric, createNote, createTable, getElement, setContent } from "./elements.js";
import { formatAmount, formatRange } from "./format.js";
import { createMemberLink, searchMembers } from "./members.js";
import { getPreviewPath, loadExplainedPreview } from "./preview.js";
import { getPreviewMonth, loadPreviewRevenue } from "./revenue.js";
import { listReductions } from "./wording.js";

const COLUMNS = { Member: "name", Amount: "number" };

export function showSettlementControls({ identity, cooperative, months, selection }) {
  const createOption = (month) =>
    createElement("option", { value: month.month, "data-key": month.month }, `${month.month} (${getState(month)})`);
  setContent("month-select", months.map(createOption).reverse());
  const select = getElement("month-select");
  if (select.value !== selection.month) select.value = selection.month;
  const unitPrefix = cooperative.currency_decimal_count === null ? "minor units of " : "";
  const previewMonth = getPreviewMonth(months, selection.month);
  setContent("revenue-label", `Expected revenue in ${unitPrefix}${cooperative.manifest.currency} for ${previewMonth}`);
  getElement("settlement-search").hidden = identity.member_id !== null;
}

function getState(month) {
  if (month.is_settled) return "settled";
  return month.end_step === undefined ? "open" : "ended";
}

export async function loadSettlement({ identity, cooperative, months, selection }) {
  const month = months.find((each) => each.month === selection.month);
  if (month === undefined) return createNote(`The ledger has no month ${selection.month}.`);
  if (!month.is_settled) return loadPreview({ identity, cooperative, months, selection });
  const [settlement, payouts] = await Promise.all([
    fetchJson(`/months/${month.month}/settlement`),
    fetchPayouts(month.month),
  ]);
  const describeState = (memberId) => describePayout(memberId, settlement, payouts, cooperative);
  return () => [
    createSummary(`Revenue of ${month.month}`, settlement, cooperative),
    ...createAmounts(settlement, describeState, identity, cooperative),
  ];
}

async function loadPreview({ identity, cooperative, months, selection }) {
  const revenueCents = await loadPreviewRevenue({ months, selection });
  const state = `The treasurer has not settled ${selection.month} yet.`;
  if (revenueCents === null) return createNote(`${state} Enter an expected revenue to preview the amounts.`);
  // The breakdown's own panel reports its failure, such as for an unknown member.
  const explained = selection.member && (await loadExplainedPreview(selection, revenueCents).catch(() => null));
  const preview = explained?.preview ?? (await fetchCachedJson(getPreviewPath(selection.month, revenueCents)));
  const source = selection.revenue === null ? " This preview assumes the latest settled revenue." : "";
  return () => [
    createSummary(`Preview of ${preview.month} for a revenue of`, preview, cooperative),
    createNote(state, source),
    ...createAmounts(preview, () => [], identity, cooperative),
  ];
}

function createSummary(label, settlement, cooperative) {
  const steps = `steps: ${formatRange(settlement.start_step, settlement.end_step)}`;
  return createElement("dl", {}, createMetric(label, formatAmount(settlement.revenue_cents, cooperative), steps));
}

// describeState returns the nodes that follow a member's name.
function createAmounts(settlement, describeState, identity, cooperative) {
  const [matches, count] = searchMembers(Object.keys(settlement.amounts), (key) => key, "settlement-search");
  const rows = matches.map((memberId) => {
    const notes = listReductions(settlement, memberId).map((sentence) => createNote(sentence));
    const link = createMemberLink(memberId, "breakdown-card");
    return [[link, " ", ...describeState(memberId), ...notes], settlement.amounts[memberId]];
  });
  const totals = settlement.unallocated_cents > 0 ? [["Unallocated", settlement.unallocated_cents]] : [];
  // A member receives only its own amount.
  const isStaff = identity.member_id === null;
  if (isStaff) {
    const amounts = [settlement.unallocated_cents, ...Object.values(settlement.amounts)];
    totals.unshift(["Total", amounts.reduce((sum, cents) => sum + BigInt(cents), 0n)]);
  }
  const createCells = ([label, cents]) => [label, formatAmount(cents, cooperative)];
  const table = createTable(COLUMNS, rows.map(createCells), totals.map(createCells));
  return [createNote(isStaff ? count : ""), createElement("div", { class: "scroll" }, table)];
}

// Returns the payouts by member ID, or null between a restore and the treasurer's reconciliation.
async function fetchPayouts(month) {
  try {
    const path = `/months/${month}/payouts`;
    const [stored, payouts] = await Promise.all([fetchJson(path), fetchJson(`${path}?include_unrequested=true`)]);
    const storedIds = new Set(stored.map((payout) => payout.member_id));
    return new Map(payouts.map((each) => [each.member_id, { ...each, isStored: storedIds.has(each.member_id) }]));
  } catch (error) {
    if (error.status === 409) return null;
    throw error;
  }
}

function describePayout(memberId, settlement, payouts, cooperative) {
  const hasPayout = settlement.amounts[memberId] > 0 || payouts?.has(memberId);
  const badge = hasPayout ? createPayoutBadge(memberId, payouts) : "";
  const payout = payouts?.get(memberId);
  const difference = payout ? describeDifference(payout, settlement.amounts[memberId], cooperative) : [];
  return [badge, ...difference];
}

// After a restore, a payment can differ from the settled amount.
function describeDifference(payout, settledCents, cooperative) {
  const cents = payout.transferred_cents ?? payout.amount_cents;
  if (BigInt(cents) === BigInt(settledCents)) return [];
  return [createNote(`${payout.payment_reference ? "Paid" : "Due"}: ${formatAmount(cents, cooperative)}`)];
}

function createPayoutBadge(memberId, payouts) {
  if (payouts === null) return createBadge("warning", "unreconciled");
  const payout = payouts.get(memberId);
  if (!payout?.isStored) return createBadge("skipped", "unpaid");
  return payout.payment_reference ? createBadge("success", "paid") : createBadge("warning", "requested");
}
