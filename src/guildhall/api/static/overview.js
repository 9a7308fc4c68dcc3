// The panels about the whole cooperative: headline figures and the loss chart.

import { STATUSES, createTrainingChart } from "./chart.js";
import { createBadge, createElement, createMetric, createNote, getElement } from "./elements.js";
import { formatCount, formatInteger } from "./format.js";

const isPaused = (status) => status.is_paused || status.pause_reason !== null;

export function createTrainingBadge({ status, is_leader_alive: isLeaderAlive }) {
  if (!isLeaderAlive) return createBadge("error", "No leader");
  if (isPaused(status)) return createBadge("warning", "Paused");
  return status.warm_up ? createBadge("warning", "Starting") : createBadge("success", "Training");
}

export function createMetrics({ cooperative, health, history }) {
  const { status } = health;
  const [initialLoss, latestLoss] = [0, -1].map((index) => history.points.at(index).validation_loss);
  const stepRate = isPaused(status) || !health.is_leader_alive ? 0 : history.steps_per_second;
  const agentCounts = [health.connected_agent_count, health.enrolled_node_count].map(formatInteger);
  return [
    createMetric("Model version", formatInteger(status.model_version), `${status.steps_in_flight} in flight`),
    createMetric("Validation loss", latestLoss.toFixed(4), `${initialLoss.toFixed(4)} at version 0`),
    createMetric("Steps per second", stepRate?.toFixed(2) ?? "–", `${cooperative.policy.scoring} scoring`),
    createMetric("Agents connected", agentCounts.join(" / "), formatCount(cooperative.member_count, "member")),
    createMetric("Open month", status.open_month, `time zone ${cooperative.manifest.time_zone}`),
  ];
}

export function createTrainingPanel({ history: { points } }) {
  if (points.length < 2) return createNote("No step is committed yet.");
  const badges = STATUSES.map((status) => createBadge(status, status));
  const legend = createElement("div", { class: "legend" }, createNote("Bars: share of entries"), badges);
  return [createTrainingChart(points, getElement("training").clientWidth), legend];
}
