// One step's entries, each with its verdict and path.

import { fetchJson } from "./api.js";
import { createBadge, createNote, createTable } from "./elements.js";
import { formatInteger, formatRange } from "./format.js";

export async function loadStep({ health, selectedStep }) {
  const modelVersion = health.status.model_version;
  const number = selectedStep ?? Math.max(0, modelVersion - 1);
  if (number >= modelVersion) return { step: createNote(`Step ${number} is not committed yet.`) };
  const step = await fetchJson(`/steps/${number}`);
  const summary = [
    `Step ${formatInteger(step.step)}`,
    new Date(step.timestamp * 1000).toLocaleString(),
    `month ${step.month}`,
    `hash ${step.hash.slice(0, 16)}`,
  ];
  const columns = { Member: "", Result: "", Reason: "detail", Path: "detail", Profile: "", Score: "number" };
  return { step: [createNote(summary.join(" · ")), createTable(columns, step.entries.map(createCells))] };
}

function createCells(entry) {
  const measurement = entry.measurement ? ` ${entry.measurement.toExponential(1)}` : "";
  return [
    entry.member_id,
    createBadge(entry.status, entry.status),
    (entry.reason ?? "") + measurement,
    entry.path.map(describeVisit).join("; "),
    `v${entry.profile_version}`,
    formatInteger(entry.score),
  ];
}

function describeVisit(visit) {
  const samples = formatRange(visit.sample_start, visit.sample_start + visit.sample_count);
  return `${visit.node_id} [${samples}] → ${visit.worker}${visit.attempt ? `, attempt ${visit.attempt}` : ""}`;
}
