// One value of one task by model version, divided into months.

import { createLabel, listTicks } from "./chart.js";
import { createSvgElement } from "./elements.js";

const HEIGHT = 150;
const LEFT = 52;
const RIGHT_MARGIN = 6;
const TOP = 20;
const BOTTOM = 128;
const TICK_COUNT = 4;
const MIN_MONTH_LABEL_WIDTH = 50;

// points is not empty and in version order. Each has version, first_comparable_version, month, date, value and summary.
export function createQualityChart(points, { label, width, formatTick }) {
  const [first, last] = [points[0], points.at(-1)];
  const right = width - RIGHT_MARGIN;
  const values = points.map((point) => point.value);
  const [minimum, maximum] = [Math.min(0, ...values), Math.max(1e-6, ...values)];
  const getX = ({ version }) =>
    right - ((right - LEFT) * (last.version - version)) / (last.version - first.version || 1);
  const getY = (value) => BOTTOM - ((BOTTOM - TOP) * (value - minimum)) / (maximum - minimum);
  const positiveTicks = listTicks(maximum - minimum, TICK_COUNT);
  const ticks = [...positiveTicks, ...positiveTicks.slice(1).map((tick) => -tick)];
  const createLine = (modelPoints) => {
    const coordinates = modelPoints.map((point) => `${getX(point)},${getY(point.value)}`);
    return createSvgElement("polyline", { class: "loss-line", points: coordinates.join(" ") });
  };
  const createColumn = (point, index) => {
    const x = index ? getX(points[index - 1]) : LEFT;
    const bounds = { x, y: TOP, width: getX(point) - x, height: BOTTOM - TOP };
    return createSvgElement("rect", { class: "hover-column", ...bounds }, createSvgElement("title", {}, point.summary));
  };
  return createSvgElement(
    "svg",
    { viewBox: `0 0 ${width} ${HEIGHT}`, role: "img", "aria-label": label },
    ticks
      .filter((tick) => minimum <= tick && tick <= maximum)
      .flatMap((tick) => [
        createSvgElement("line", { x1: LEFT, x2: right, y1: getY(tick), y2: getY(tick) }),
        createLabel(LEFT - 8, getY(tick) + 4, "end", formatTick(tick)),
      ]),
    createMonthMarks(points, getX),
    createLabel(LEFT, HEIGHT - 6, "start", first === last ? "" : first.date),
    createLabel(right, HEIGHT - 6, "end", last.date),
    // The values of two models or held-out sets are not comparable, so no line connects them.
    [...Map.groupBy(points, (point) => point.first_comparable_version).values()].map(createLine),
    createSvgElement("circle", { cx: right, cy: getY(last.value), r: 3 }),
    points.map(createColumn),
  );
}

function createMonthMarks(points, getX) {
  let start = LEFT;
  return [...Map.groupBy(points, (point) => point.month)].flatMap(([month, monthPoints]) => {
    const end = getX(monthPoints.at(-1));
    const marks = [createSvgElement("line", { x1: start, x2: start, y1: 0, y2: BOTTOM })];
    if (end - start >= MIN_MONTH_LABEL_WIDTH) marks.push(createLabel(start + 4, 11, "start", month));
    start = end;
    return marks;
  });
}
