// One page of the selected member's entries, each a link to its step.

import { fetchJson } from "./api.js";
import { createElement, createHeading, createNote } from "./elements.js";
import { formatRange } from "./format.js";
import { createLink } from "./selection.js";
import { RESULTS, describePeriod, getResult } from "./wording.js";

const PAGE_SIZE = 50;

// The latest result of findEndStep by member ID.
const knownEndSteps = new Map();

export async function loadEntries({ health, selection }) {
  const member = await fetchJson(`/members/${selection.member}`);
  const modelVersion = health.status.model_version;
  const endStep = member.is_enrolled ? modelVersion : await findEndStep(selection.member, modelVersion);
  const startStep = Number(selection.entries ?? Math.max(0, endStep - PAGE_SIZE));
  const entries = await fetchEntries(selection.member, startStep, PAGE_SIZE);
  const nextStep = entries.length ? entries.at(-1).step + 1 : startStep;
  const links = [];
  if (startStep > 0) links.push(createLink({ entries: Math.max(0, startStep - PAGE_SIZE) }, "Earlier entries"));
  if (selection.entries !== null) {
    if (nextStep < endStep) links.push(createLink({ entries: nextStep }, "Later entries"));
    links.push(createLink({ entries: null }, "Latest entries"));
  }
  const period = entries.findLast((entry) => entry.period > 1)?.period;
  const { not_due: notDue, ...otherResults } = RESULTS;
  const results = [...Object.values(otherResults), ...(period ? [notDue] : [])];
  const legend = results.map(({ symbol, label }) => `${symbol} ${label}`);
  return [
    createHeading(`Entries (steps: ${formatRange(entries[0]?.step ?? startStep, nextStep)})`),
    createElement("div", { class: "timeline" }, entries.map((entry) => createEntryLink(entry, selection))),
    createNote(`${legend.join(", ")}. Select an entry to see why.`),
    createNote(period ? describePeriod(period) : ""),
    createElement("nav", { "aria-label": "Pages of entries" }, links),
  ];
}

async function fetchEntries(memberId, startStep, limit) {
  return (await fetchJson(`/members/${memberId}/entries?start_step=${startStep}&limit=${limit}`)).entries;
}

// Returns the step after the member's last entry, by binary search, because the API pages only forward.
async function findEndStep(memberId, modelVersion) {
  let lowerBound = knownEndSteps.get(memberId) ?? 0;
  let upperBound = modelVersion;
  // Starting at lowerBound confirms an unchanged result with one request.
  for (let step = lowerBound; lowerBound < upperBound; step = Math.floor((lowerBound + upperBound) / 2)) {
    const [entry] = await fetchEntries(memberId, step, 1);
    if (entry === undefined) upperBound = step;
    else lowerBound = entry.step + 1;
  }
  knownEndSteps.set(memberId, lowerBound);
  return lowerBound;
}

function createEntryLink(entry, selection) {
  const { step } = entry;
  const { style, symbol, label } = getResult(entry);
  const title = `Step ${step}: ${label}`;
  return createLink({ step }, symbol, {
    class: style,
    "data-key": step,
    title,
    "aria-label": title,
    "aria-current": String(step) === selection.step,
    "data-target": "step-card",
  });
}
