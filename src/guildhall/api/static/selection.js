// What the user has selected. The URL's fragment is its only copy, so reloading, going back and sharing work.

import { createElement } from "./elements.js";

const NUMBER_PATTERN = /^\d{1,15}$/;
// All values but task become parts of API paths. entries is the first listed step, profile is a version,
// and revenue is in the currency's minor units.
const PATTERNS = {
  member: /^[a-z0-9][a-z0-9._-]*$/,
  month: /^\d{4}-\d{2}$/,
  revenue: /^\d{1,30}$/,
  step: NUMBER_PATTERN,
  entries: NUMBER_PATTERN,
  profile: NUMBER_PATTERN,
  task: /^.+$/s,
};

// Returns a string for each key of PATTERNS, or null if the value is absent or malformed.
export function getSelection() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  const parseValue = ([name, pattern]) => [name, parameters.get(name)?.match(pattern)?.[0] ?? null];
  return Object.fromEntries(Object.entries(PATTERNS).map(parseValue));
}

// Returns the fragment of the current selection with changes, in which null removes a value.
export function createFragment(changes) {
  const values = Object.entries({ ...getSelection(), ...changes });
  return `#${new URLSearchParams(values.filter(([, value]) => value !== null))}`;
}

// The attribute data-target names the element that gets the focus when the link is followed.
export function createLink(changes, text, attributes = {}) {
  const href = createFragment(changes);
  return createElement("a", { href, "data-key": text, "data-changes": JSON.stringify(changes), ...attributes }, text);
}

export function updateLinks() {
  for (const link of document.querySelectorAll("a[data-changes]")) {
    link.setAttribute("href", createFragment(JSON.parse(link.dataset.changes)));
  }
}
