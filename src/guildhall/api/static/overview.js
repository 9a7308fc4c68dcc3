// The panels about the whole cooperative: headline figures and the loss chart.

import { STATUS_LABELS, createTrainingChart } from "./chart.js";
import { createBadge, createElement, createMetric, createNote, formatCommands, getElement } from "./elements.js";
import { formatCount, formatInteger } from "./format.js";

// ControlState.pause_reason while is_paused.
const OPERATOR_PAUSE_REASON = "the operator has paused training";

// status.pause_reason is from the leader's last heartbeat, so it outlasts a resumption and a failed leader.
function getPauseReason({ status, is_leader_alive: isLeaderAlive }) {
  if (status.is_paused) return OPERATOR_PAUSE_REASON;
  return isLeaderAlive && status.pause_reason !== OPERATOR_PAUSE_REASON ? status.pause_reason : null;
}

export function createTrainingBadge(health) {
  if (!health.is_leader_alive) return createBadge("error", "No leader");
  if (getPauseReason(health) !== null) return createBadge("warning", "Paused");
  return health.status.warm_up ? createBadge("warning", "Starting") : createBadge("success", "Training");
}

function describeStoppages({ stopped_member_count: memberCount, stopped_tasks: tasks }) {
  const sentences = [];
  if (memberCount > 0) sentences.push(`${formatCount(memberCount, "member")} had no update applied in the last 100 steps.`);
  if (tasks.length > 0) sentences.push(`The model is not learning these tasks: ${tasks.join(", ")}.`);
  return sentences.map((sentence) => createElement("p", {}, sentence));
}

export function createPauseNotice({ health }) {
  const reason = getPauseReason(health);
  const stoppages = describeStoppages(health.status);
  if (reason === null) {
    return stoppages.length > 0 ? [createElement("h2", {}, "Training is incomplete"), ...stoppages] : [];
  }
  const sentence = `${reason.charAt(0).toUpperCase()}${reason.slice(1)}.`;
  const cause = createElement("p", {}, formatCommands(sentence));
  return [createElement("h2", {}, "Training is paused"), cause, ...stoppages];
}

export function createMetrics({ cooperative, health, history }) {
  const { status } = health;
  const [initialLoss, latestLoss] = [0, -1].map((index) => history.points.at(index).validation_loss);
  const lossDetail = `at version ${formatInteger(history.points.at(-1).measured_version)}; ${initialLoss.toFixed(4)} at version 0`;
  const stepRate = getPauseReason(health) !== null || !health.is_leader_alive ? 0 : history.steps_per_second;
  const agentCounts = [health.connected_agent_count, health.enrolled_node_count].map(formatInteger);
  return [
    createMetric("Model version", formatInteger(status.model_version), `${status.steps_in_flight} in flight`),
    createMetric("Validation loss", latestLoss.toFixed(4), lossDetail),
    createMetric("Steps per second", stepRate?.toFixed(2) ?? "–", `${cooperative.policy.scoring} scoring`),
    createMetric("Agents connected", agentCounts.join(" / "), formatCount(cooperative.member_count, "member")),
    createMetric("Open month", status.open_month, `time zone ${cooperative.manifest.time_zone}`),
  ];
}

export function createTrainingPanel({ history: { points } }) {
  if (points.length < 2) return createNote("No step is committed yet.");
  const badges = Object.entries(STATUS_LABELS).map(([status, label]) => createBadge(status, label));
  const legend = createElement("div", { class: "legend" }, createNote("Bars: share of entries"), badges);
  return [createTrainingChart(points, getElement("training").clientWidth), legend];
}
