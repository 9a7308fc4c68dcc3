// The revenue for which the amounts of a month that is not settled are previewed.

import { fetchCachedJson } from "./api.js";

const AMOUNT_PATTERN = /^(\d{1,24})(?:[.,](\d+))?$/;
// The separator may group thousands or start the decimals.
const AMBIGUOUS_PATTERN = /^[1-9]\d{0,2}[.,]\d{3}$/;

// Returns the minor units, or null unless text is an unambiguous amount without thousands separators.
export function parseAmount(text, decimalCount) {
  const [, whole, fraction = ""] = text.match(AMOUNT_PATTERN) ?? [];
  if (whole === undefined || fraction.length > decimalCount || AMBIGUOUS_PATTERN.test(text)) return null;
  return BigInt(whole + fraction.padEnd(decimalCount, "0"));
}

// Returns the revenue that the user entered, or else that of the latest settled month, or else null.
export async function loadPreviewRevenue({ months, selection }) {
  if (selection.revenue !== null) return selection.revenue;
  const month = months.findLast((each) => each.is_settled);
  return month ? (await fetchCachedJson(`/months/${month.month}/settlement`)).revenue_cents : null;
}
