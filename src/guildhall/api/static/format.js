// Text forms of numbers and times.

const LOCALE = "en-US";

export const formatInteger = (value) => value.toLocaleString(LOCALE);

export function formatPercent(count, total) {
  return (count / total).toLocaleString(LOCALE, { style: "percent", maximumSignificantDigits: 3 });
}

export function formatCount(count, noun) {
  return `${formatInteger(count)} ${noun}${count === 1 ? "" : "s"}`;
}

// Uses the cooperative's time zone, in which its months end, whatever the browser's is.
export function formatTime(date, cooperative) {
  const timeZone = cooperative.manifest.time_zone;
  const options = { dateStyle: "medium", timeStyle: "medium", hourCycle: "h23", timeZone };
  return `${date.toLocaleString(LOCALE, options)} (${timeZone})`;
}

export function formatDate(unixTime, cooperative) {
  const options = { dateStyle: "medium", timeStyle: "short", hourCycle: "h23" };
  return new Date(unixTime * 1000).toLocaleString(LOCALE, { ...options, timeZone: cooperative.manifest.time_zone });
}

export function formatAmount(cents, cooperative) {
  const decimalCount = cooperative.currency_decimal_count;
  if (decimalCount === null) return `${formatInteger(BigInt(cents))} minor units of ${cooperative.manifest.currency}`;
  return `${formatDecimal(cents, decimalCount)} ${cooperative.manifest.currency}`;
}

export function formatDecimal(cents, decimalCount) {
  const unit = 10n ** BigInt(decimalCount);
  const fraction = decimalCount ? `.${String(BigInt(cents) % unit).padStart(decimalCount, "0")}` : "";
  return `${formatInteger(BigInt(cents) / unit)}${fraction}`;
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
