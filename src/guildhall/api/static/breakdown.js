// The selected member's amount in the selected month, and what each cause added or cost, in money.

import { fetchCachedJson } from "./api.js";
import { createElement, createMetric, createNote, createTable, formatCommands } from "./elements.js";
import { formatAmount, formatInteger } from "./format.js";
import { loadExplainedPreview } from "./preview.js";
import { loadPreviewRevenue } from "./revenue.js";

const COLUMNS = { "How the amount arises": "name", Amount: "number" };

export async function loadBreakdown({ cooperative, months, selection }) {
  const month = months.find((each) => each.month === selection.month);
  if (month === undefined) return [];
  let breakdown;
  if (month.is_settled) {
    breakdown = await fetchCachedJson(`/months/${month.month}/breakdowns/${selection.member}`);
  } else {
    const revenueCents = await loadPreviewRevenue({ months, selection });
    if (revenueCents === null) return createNote("Enter an expected revenue under Settlement to see the amount.");
    ({ breakdown } = await loadExplainedPreview(selection, revenueCents));
  }
  const amount = formatAmount(breakdown.amount_cents, cooperative);
  const verb = breakdown.is_settled ? "receives" : "would receive";
  const label = `For ${breakdown.month}, ${breakdown.member_id} ${verb}`;
  const rows = [
    ["An average member that took part in all of the training", formatAmount(breakdown.reference_cents, cooperative)],
    ...breakdown.lines.map((line) => createCells(line, breakdown, cooperative)),
    [`The amount of ${breakdown.member_id}`, amount].map((text) => createElement("strong", {}, text)),
  ];
  const metric = createMetric(label, amount, listRemarks(breakdown, cooperative).join(" "));
  return [createElement("dl", {}, metric), createTable(COLUMNS, rows)];
}

function listRemarks(breakdown, cooperative) {
  const { month, counted_months: countedMonths } = breakdown;
  const revenue = formatAmount(breakdown.revenue_cents, cooperative);
  const remarks = [
    breakdown.is_settled
      ? `The cooperative's revenue was ${revenue}.`
      : `This assumes a revenue of ${revenue}, and can change until the month is settled.`,
  ];
  if (breakdown.unallocated_cents > 0) remarks.push("No member has earned a share, so the revenue is unallocated.");
  if (countedMonths.length && !countedMonths.includes(month)) remarks.push("The model was not trained in this month.");
  if (countedMonths.some((each) => each !== month)) {
    remarks.push(`The amount pays for the training of ${countedMonths.join(", ")}.`);
  }
  if (breakdown.is_sampled) remarks.push("The causes are estimated from a sample of the training steps.");
  return remarks;
}

function createCells(line, breakdown, cooperative) {
  const costCents = BigInt(line.cost_cents);
  const isGain = costCents < 0n;
  const counts = [line.step_count, breakdown.counted_step_count].map(formatInteger);
  const prefix = breakdown.is_sampled ? "about " : "";
  const label = line.step_count ? `${line.label}, in ${prefix}${counts.join(" of ")} steps` : line.label;
  // The advice of an adjustment contains the operator's text, in which a backtick is not markup.
  const advice = line.kind === "adjustment" ? line.advice : isGain ? "" : formatCommands(line.advice);
  const sign = isGain ? "+" : costCents > 0n ? "−" : "";
  return [[label, createNote(advice)], sign + formatAmount(isGain ? -costCents : costCents, cooperative)];
}
