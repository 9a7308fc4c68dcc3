// The validation loss above the shares of applied, vetoed and skipped entries, on one axis of versions.

import { createSvgElement } from "./elements.js";
import { formatInteger } from "./format.js";

// A point's skipped_count includes the entries with the reason not_due.
export const STATUS_LABELS = { applied: "applied", vetoed: "vetoed", skipped: "skipped or between visits" };
const STATUSES = Object.keys(STATUS_LABELS);

const HEIGHT = 280;
const LEFT = 40;
const RIGHT_MARGIN = 16;
const LOSS_TOP = 10;
const LOSS_BOTTOM = 208;
const SHARES_BOTTOM = 256;
const SHARES_HEIGHT = 34;

// points has at least two items, in version order. width is in pixels.
export function createTrainingChart(points, width) {
  const right = width - RIGHT_MARGIN;
  const latestVersion = points.at(-1).version;
  const maxLoss = 1.05 * Math.max(1e-6, ...points.map((point) => point.validation_loss));
  const getX = (version) => LEFT + ((right - LEFT) * version) / latestVersion;
  const getY = (loss) => LOSS_BOTTOM - ((LOSS_BOTTOM - LOSS_TOP) * loss) / maxLoss;
  const line = points.map((point) => `${getX(point.version)},${getY(point.validation_loss)}`).join(" ");
  const area = `${LEFT},${LOSS_BOTTOM} ${line} ${right},${LOSS_BOTTOM}`;
  const versionTicks = listTicks(latestVersion).filter(Number.isInteger);
  return createSvgElement(
    "svg",
    { viewBox: `0 0 ${width} ${HEIGHT}`, role: "img", "aria-label": "Validation loss by model version" },
    listTicks(maxLoss).flatMap((loss) => [
      createSvgElement("line", { x1: LEFT, x2: right, y1: getY(loss), y2: getY(loss) }),
      createLabel(LEFT - 8, getY(loss) + 4, "end", loss),
    ]),
    versionTicks.map((version) => createLabel(getX(version), HEIGHT - 8, "middle", formatInteger(version))),
    createSvgElement("polygon", { class: "loss-area", points: area }),
    createSvgElement("polyline", { class: "loss-line", points: line }),
    points.slice(1).flatMap((point, index) => createColumn(point, points[index].version, getX)),
  );
}

// Returns multiples of a round interval from 0 up to maximum.
export function listTicks(maximum, count = 6) {
  const magnitude = 10 ** Math.floor(Math.log10(maximum / count));
  const interval = [1, 2, 5, 10].find((factor) => (count + 1) * factor * magnitude >= maximum) * magnitude;
  const length = Math.floor(maximum / interval) + 1;
  return Array.from({ length }, (_, index) => Number((index * interval).toPrecision(6)));
}

export function createLabel(x, y, anchor, text) {
  return createSvgElement("text", { x, y, "text-anchor": anchor }, text);
}

function createColumn(point, previousVersion, getX) {
  const x = getX(previousVersion);
  const width = getX(point.version) - x;
  const counts = STATUSES.map((status) => point[`${status}_count`]);
  const entryCount = Math.max(1, counts.reduce((sum, count) => sum + count));
  let y = SHARES_BOTTOM;
  const bars = STATUSES.map((status, index) => {
    const height = (SHARES_HEIGHT * counts[index]) / entryCount;
    y -= height;
    return createSvgElement("rect", { class: status, x, y, width: 0.8 * width, height });
  });
  const lossSource = point.measured_version < point.version ? ` at version ${formatInteger(point.measured_version)}` : "";
  const summary = [
    `Version ${formatInteger(point.version)}: loss ${point.validation_loss.toFixed(4)}${lossSource}`,
    ...STATUSES.map((status, index) => `${counts[index]} ${STATUS_LABELS[status]}`),
  ];
  const tooltip = createSvgElement("title", {}, summary.join(", "));
  const bounds = { x, y: 0, width, height: SHARES_BOTTOM };
  return [...bars, createSvgElement("rect", { class: "hover-column", ...bounds }, tooltip)];
}
