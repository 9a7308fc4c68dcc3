// The panels that every role sees in full: headline figures, the loss chart and cluster health.

import { fetchJson } from "./api.js";
import { STATUSES, createTrainingChart } from "./chart.js";
import { createBadge, createElement, createMetric, createNote, createTable } from "./elements.js";
import { formatBytes, formatDuration, formatInteger } from "./format.js";

export async function loadOverview({ cooperative, health }) {
  const history = await fetchJson("/history");
  return {
    "cooperative-name": cooperative.manifest.name,
    "training-state": createTrainingBadge(health),
    metrics: createMetrics(cooperative, health, history),
    training: createTrainingPanel(history.points),
    health: createHealthPanel(health),
  };
}

const isPaused = (status) => status.is_paused || status.pause_reason !== null;

function createTrainingBadge(health) {
  if (!health.is_leader_alive) return createBadge("error", "No leader");
  return isPaused(health.status) ? createBadge("warning", "Paused") : createBadge("success", "Training");
}

function createMetrics(cooperative, health, history) {
  const { status } = health;
  const [initialLoss, latestLoss] = [0, -1].map((index) => history.points.at(index).validation_loss);
  const stepRate = isPaused(status) || !health.is_leader_alive ? 0 : history.steps_per_second;
  const agentCounts = [health.connected_agent_count, health.enrolled_node_count].map(formatInteger);
  return [
    createMetric("Model version", formatInteger(status.model_version), `${status.steps_in_flight} in flight`),
    createMetric("Validation loss", latestLoss.toFixed(4), `${initialLoss.toFixed(4)} at version 0`),
    createMetric("Steps per second", stepRate?.toFixed(2) ?? "–", `${cooperative.policy.scoring} scoring`),
    createMetric("Agents connected", agentCounts.join(" / "), `${cooperative.member_count} members`),
    createMetric("Open month", status.open_month, cooperative.manifest.time_zone),
  ];
}

function createTrainingPanel(points) {
  if (points.length < 2) return createNote("No step is committed yet.");
  const badges = STATUSES.map((status) => createBadge(status, status));
  const legend = createElement("div", { class: "legend" }, createNote("Bars: share of entries"), badges);
  return [createTrainingChart(points), legend];
}

function createHealthPanel({ status, replicas, workers, is_leader_alive: isLeaderAlive }) {
  const leaders = status.leader === null ? [] : [status.leader];
  const table = createTable({ Process: "", State: "", Detail: "detail" }, [
    ...leaders.map((name) => [name, createReachabilityBadge(isLeaderAlive), `leader, epoch ${status.epoch}`]),
    ...replicas.map((replica) => [replica.name, ...describeReplica(replica)]),
    ...workers.map((worker) => [worker.name, createReachabilityBadge(worker.is_connected), ""]),
  ]);
  return status.pause_reason === null ? table : [createNote(`Paused: ${status.pause_reason}`), table];
}

function createReachabilityBadge(isReachable) {
  return isReachable ? createBadge("success", "up") : createBadge("error", "unreachable");
}

function describeReplica(replica) {
  if (!replica.is_reachable) return [createReachabilityBadge(false), ""];
  if (replica.pause_reason !== null) return [createBadge("warning", "paused"), replica.pause_reason];
  const details = [formatBytes(replica.storage_bytes)];
  if (replica.seconds_until_full !== null) {
    details.push(`full in ${formatDuration(Number(replica.seconds_until_full))}`);
  }
  const isRepairing = replica.pending_repair_count > 0;
  const badge = isRepairing ? createBadge("warning", "repairing") : createReachabilityBadge(true);
  return [badge, details.join(", ")];
}
