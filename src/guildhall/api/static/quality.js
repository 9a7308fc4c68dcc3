// Each task's held-out loss and metric, and the history of the selected task.

import { fetchJson, loadCachedValue } from "./api.js";
import { createBadge, createElement, createHeading, createNote, createTable, getElement } from "./elements.js";
import { formatDate, formatInteger } from "./format.js";
import { createQualityChart } from "./quality_chart.js";
import { createLink } from "./selection.js";

// These match .figures in dashboard.css.
const CHART_GAP = 32;
const MIN_CHART_WIDTH = 300;
const MIN_RELOAD_INTERVAL_MS = 10000;

const formatFraction = (value) => `${(100 * value).toFixed(1)}%`;
const formatPercentTick = (value) => `${Number((100 * value).toPrecision(6))}%`;
const formatNumberTick = (value) => value.toLocaleString("en-US", { notation: "compact", maximumSignificantDigits: 3 });
const createFractionMetric = (label, meaning) => ({
  label,
  meaning,
  formatValue: formatFraction,
  formatTick: formatPercentTick,
});

// By metric_name.
const METRICS = {
  accuracy: createFractionMetric("accuracy", "The share of correct answers. Higher is better."),
  match_accuracy: createFractionMetric(
    "match accuracy",
    "How often a text is closer to its counterpart than to two similar texts. Guessing gives 33%.",
  ),
  micro_f1: createFractionMetric("label F1", "100% means that no label is missed or wrongly added."),
  entity_f1: createFractionMetric("entity F1", "100% means that no entity is missed or wrongly marked."),
  pearson: {
    label: "correlation",
    meaning: "How closely the predicted scores follow the true ones. Guessing gives 0, and the best is 1.",
    formatValue: (value) => value.toFixed(3),
    formatTick: formatNumberTick,
  },
  perplexity: {
    label: "perplexity",
    meaning: "Among how many words the model is in effect undecided. Lower is better.",
    formatValue: (value) => value.toLocaleString("en-US", { maximumSignificantDigits: 4 }),
    formatTick: formatNumberTick,
  },
};

// A kind that was added to the service can have another metric.
const getMetric = (name) =>
  Object.hasOwn(METRICS, name) ? METRICS[name] : { ...METRICS.perplexity, label: name, meaning: "" };
const formatMetric = ({ metric, metric_name: name }) => (metric === null ? "–" : getMetric(name).formatValue(metric));
const formatLoss = ({ loss }) => loss.toFixed(3);

async function loadPoints() {
  const { points } = await loadCachedValue("quality", () => fetchJson("/quality"), MIN_RELOAD_INTERVAL_MS);
  return points;
}

const getTaskQuality = (point, name) => (point && Object.hasOwn(point.tasks, name) ? point.tasks[name] : undefined);
const getSelectedTask = ({ cooperative, selection }) => selection.task ?? cooperative.manifest.model.tasks[0].name;

export async function loadTasks(inputs) {
  const { cooperative, health } = inputs;
  const latest = (await loadPoints()).at(-1);
  if (latest === undefined) return createNote("No task has been measured yet.");
  const rows = cooperative.manifest.model.tasks.map(({ name }) => {
    const link = createLink({ task: name }, name, { "aria-current": name === getSelectedTask(inputs) });
    const badges = health.status.stopped_tasks.includes(name) ? [" ", createBadge("warning", "not learning")] : [];
    const quality = getTaskQuality(latest, name);
    if (quality === undefined) return [[link, ...badges], "not measured", "–"];
    const unit = createElement("span", { class: "muted" }, getMetric(quality.metric_name).label);
    return [[link, ...badges], [unit, ` ${formatMetric(quality)}`], formatLoss(quality)];
  });
  const source = `Model version ${formatInteger(latest.version)}, ${formatDate(latest.timestamp, cooperative)}.`;
  return [createTable({ Task: "name", Result: "number", Loss: "number" }, rows), createNote(source)];
}

export async function loadTaskHistory(inputs) {
  const name = getSelectedTask(inputs);
  const allPoints = (await loadPoints()).flatMap((point) => {
    const quality = getTaskQuality(point, name);
    return quality ? [{ ...point, ...quality, date: formatDate(point.timestamp, inputs.cooperative) }] : [];
  });
  if (allPoints.length === 0) return createNote(`The task ${name} has no held-out measurement.`);
  // A model change can give a name to a task of another kind.
  const points = allPoints.filter((point) => point.metric_name === allPoints.at(-1).metric_name);
  const metric = getMetric(points[0].metric_name);
  const panelWidth = getElement("task-history").clientWidth;
  const width = panelWidth >= 2 * MIN_CHART_WIDTH + CHART_GAP ? (panelWidth - CHART_GAP) / 2 : panelWidth;
  const createFigure = (field, label, meaning, formatTick) => {
    const series = points
      .filter((point) => point[field] !== null)
      .map((point) => {
        const values = `${metric.label} ${formatMetric(point)}, loss ${formatLoss(point)}`;
        return {
          ...point,
          value: point[field],
          summary: `Version ${formatInteger(point.version)}, ${point.date}: ${values}`,
        };
      });
    const title = `${name}: ${label}`;
    const chart = series.length ? createQualityChart(series, { label: title, width, formatTick }) : "Not measured yet.";
    return createElement("div", {}, createHeading(title), chart, createNote(meaning));
  };
  const figures = [
    createFigure("metric", metric.label, metric.meaning, metric.formatTick),
    createFigure("loss", "loss", "The model's error on this task. Lower is better.", formatNumberTick),
  ];
  const monthEnds = [...new Map(points.map((point) => [point.month, point])).values()].reverse();
  const rows = monthEnds.map((point) => [point.month, point.date, formatMetric(point), formatLoss(point)]);
  const [first] = points;
  const start = createNote(
    `At the start, version ${formatInteger(first.version)}: ${metric.label} ${formatMetric(first)}, loss ${formatLoss(first)}.`,
  );
  const changes = [...new Set(points.map((point) => point.first_comparable_version))].slice(1).map((version) => {
    const text = `The model or the held-out examples changed at version ${formatInteger(version)}.`;
    return createNote(`${text} The values before and after are not comparable.`);
  });
  const table = createTable({ Month: "", "Last measured": "detail", Result: "number", Loss: "number" }, rows);
  const months = createElement("div", { class: "scroll" }, table);
  return [createElement("div", { class: "figures" }, figures), ...changes, months, start];
}
