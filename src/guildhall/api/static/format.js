// Text forms of numbers.

const LOCALE = "en-US";

export const formatInteger = (value) => value.toLocaleString(LOCALE);
export const formatPercent = (count, total) => `${Math.round((100 * count) / total)}%`;

export function formatAmount(cents, cooperative) {
  const decimalCount = cooperative.currency_decimal_count;
  const unit = 10n ** BigInt(decimalCount);
  const fraction = decimalCount ? `.${String(BigInt(cents) % unit).padStart(decimalCount, "0")}` : "";
  return `${formatInteger(BigInt(cents) / unit)}${fraction} ${cooperative.manifest.currency}`;
}

export function formatBytes(byteCount) {
  return byteCount < 1e9 ? `${(byteCount / 1e6).toFixed(0)} MB` : `${(byteCount / 1e9).toFixed(1)} GB`;
}

export function formatDuration(seconds) {
  if (seconds < 2 * 3600) return `${Math.round(seconds / 60)} min`;
  return seconds < 2 * 86400 ? `${Math.round(seconds / 3600)} h` : `${Math.round(seconds / 86400)} days`;
}

// end is exclusive.
export function formatRange(start, end) {
  return start < end ? `${formatInteger(start)}–${formatInteger(end - 1)}` : "none";
}
