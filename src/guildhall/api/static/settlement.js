// One month's settlement and the state of its payouts.

import { fetchJson } from "./api.js";
import { createBadge, createElement, createMetric, createNote, createTable, getElement, setContent } from "./elements.js";
import { formatAmount, formatRange } from "./format.js";
import { describeSettlementLimit } from "./wording.js";

const COLUMNS = { "Member and payout": "name", Amount: "number" };

export function showMonthOptions(months, selectedMonth) {
  const createOption = (month) =>
    createElement("option", { value: month.month }, `${month.month} (${getState(month)})`);
  setContent("month-select", months.map(createOption).reverse());
  const select = getElement("month-select");
  if (select.value !== selectedMonth) select.value = selectedMonth;
}

function getState(month) {
  if (month.is_settled) return "settled";
  return month.end_step === undefined ? "open" : "ended";
}

export async function loadSettlement({ identity, cooperative, months, selection }) {
  const month = months.find((each) => each.month === selection.month);
  if (month === undefined) return createNote(`The ledger has no month ${selection.month}.`);
  if (!month.is_settled) return createNote(`The treasurer has not settled ${month.month} yet.`);
  const [settlement, payouts] = await Promise.all([
    fetchJson(`/months/${month.month}/settlement`),
    fetchPayouts(month.month),
  ]);
  const amounts = Object.entries(settlement.amounts).map(([memberId, cents]) => [
    describeRecipient(memberId, settlement, payouts, cooperative),
    cents,
  ]);
  if (settlement.unallocated_cents > 0) amounts.push(["Unallocated", settlement.unallocated_cents]);
  const totalCents = amounts.reduce((sum, [, cents]) => sum + BigInt(cents), 0n);
  // A member receives only its own amount.
  const totals = identity.member_id === null ? [["Total", totalCents]] : [];
  const createCells = ([label, cents]) => [label, formatAmount(cents, cooperative)];
  const steps = `steps: ${formatRange(settlement.start_step, settlement.end_step)}`;
  const revenue = formatAmount(settlement.revenue_cents, cooperative);
  return [
    createElement("dl", {}, createMetric(`Revenue of ${settlement.month}`, revenue, steps)),
    createTable(COLUMNS, amounts.map(createCells), totals.map(createCells)),
  ];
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

function describeRecipient(memberId, settlement, payouts, cooperative) {
  const hasPayout = settlement.amounts[memberId] > 0 || payouts?.has(memberId);
  const badge = hasPayout ? createPayoutBadge(memberId, payouts) : "";
  const payout = payouts?.get(memberId);
  const difference = payout ? describeDifference(payout, settlement.amounts[memberId], cooperative) : [];
  return [`${memberId} `, badge, createNote(describeSettlementLimit(settlement, memberId)), ...difference];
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
