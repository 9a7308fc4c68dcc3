// The revenue for which the amounts of a month that is not settled are previewed.

import { fetchCachedJson } from "./api.js";
import { formatCount, formatDecimal } from "./format.js";

// One pattern per decimal separator; the other character may group thousands.
const AMOUNT_PATTERNS = [
  /^(\d{1,24}|[1-9]\d{0,2}(?:,\d{3}){1,7})(?:\.(\d+))?$/,
  /^(\d{1,24}|[1-9]\d{0,2}(?:\.\d{3}){1,7})(?:,(\d+))?$/,
];
// The separator may group thousands or start the decimals.
const AMBIGUOUS_PATTERN = /^[1-9]\d{0,2}[.,]\d{3}$/;

// Returns the minor units, or null unless text is an unambiguous amount. 1.2340 stands for the ambiguous 1.234.
export function parseAmount(text, decimalCount) {
  if (AMBIGUOUS_PATTERN.test(text)) return null;
  const number = text.endsWith("0") && AMBIGUOUS_PATTERN.test(text.slice(0, -1)) ? text.slice(0, -1) : text;
  const [, whole, fraction = ""] = AMOUNT_PATTERNS.map((pattern) => number.match(pattern)).find(Boolean) ?? [];
  if (whole === undefined || fraction.length > decimalCount) return null;
  return BigInt(whole.replace(/\D/g, "") + fraction.padEnd(decimalCount, "0"));
}

// Says why parseAmount refuses text.
export function describeInvalidAmount(text, decimalCount) {
  const example = (12500).toFixed(decimalCount);
  if (/[^\d\s.,']/.test(text)) return `Write only the number, without a sign or a currency, such as ${example}.`;
  if (!AMBIGUOUS_PATTERN.test(text) && /^\d+[.,]\d+$/.test(text)) {
    return `Write at most ${formatCount(decimalCount, "decimal place")}, such as ${example}.`;
  }
  return `Write the amount without thousands separators, such as ${example}.`;
}

// A settled month has no preview, so the earliest other month stands in for it.
export function getPreviewMonth(months, selectedMonth) {
  const unsettledMonths = months.filter((each) => !each.is_settled).map((each) => each.month);
  return unsettledMonths.includes(selectedMonth) ? selectedMonth : unsettledMonths[0];
}

// Returns a text that parseAmount reads as cents.
export function formatRevenue(cents, decimalCount) {
  const text = formatDecimal(cents, decimalCount).replaceAll(",", "");
  return AMBIGUOUS_PATTERN.test(text) ? `${text}0` : text;
}

// Returns the revenue that the user entered, or else that of the latest settled month, or else null.
export async function loadPreviewRevenue({ months, selection }) {
  if (selection.revenue !== null) return selection.revenue;
  const month = months.findLast((each) => each.is_settled);
  return month ? (await fetchCachedJson(`/months/${month.month}/settlement`)).revenue_cents : null;
}
