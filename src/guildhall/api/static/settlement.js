// One month's settlement and the state of its payouts.

import { fetchJson } from "./api.js";
import { createBadge, createElement, createMetric, createNote, createTable, setOptions } from "./elements.js";
import { formatAmount, formatRange } from "./format.js";

export async function loadSettlement({ cooperative }) {
  // The latest settled month comes first, which makes it the initial selection.
  const months = (await fetchJson("/months")).reverse();
  months.sort((first, second) => Boolean(second.is_settled) - Boolean(first.is_settled));
  const options = months.map((month) => [month.month, `${month.month} (${getState(month)})`]);
  const name = setOptions("month-select", options);
  if (!months.find((month) => month.month === name).is_settled) {
    return { settlement: createNote(`The treasurer has not settled ${name} yet.`) };
  }
  const [settlement, payouts] = await Promise.all([
    fetchJson(`/months/${name}/settlement`),
    fetchJson(`/months/${name}/payouts`),
  ]);
  return { settlement: createSettlementPanel(settlement, payouts, cooperative) };
}

function getState(month) {
  if (month.is_settled) return "settled";
  return month.end_step === undefined ? "open" : "ended";
}

function createSettlementPanel(settlement, payouts, cooperative) {
  const payoutsByMember = new Map(payouts.map((payout) => [payout.member_id, payout]));
  const rows = Object.entries(settlement.amounts).map(([memberId, cents]) => [
    memberId,
    cents > 0 || payoutsByMember.has(memberId) ? createPayoutBadge(payoutsByMember.get(memberId)) : "",
    formatAmount(cents, cooperative),
  ]);
  if (settlement.unallocated_cents > 0) {
    rows.push(["Unallocated", "", formatAmount(settlement.unallocated_cents, cooperative)]);
  }
  const steps = `steps: ${formatRange(settlement.start_step, settlement.end_step)}`;
  const revenue = createMetric("Revenue", formatAmount(settlement.revenue_cents, cooperative), steps);
  return [createElement("dl", {}, revenue), createTable({ Member: "", Payout: "", Amount: "number" }, rows)];
}

function createPayoutBadge(payout) {
  if (payout === undefined) return createBadge("skipped", "unpaid");
  return payout.payment_reference ? createBadge("success", "paid") : createBadge("warning", "requested");
}
