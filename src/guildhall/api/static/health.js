// The state of the service's processes and certificates, and what a restore has suspended.

import { fetchCachedJson, fetchJson } from "./api.js";
import { createBadge, createElement, createHeading, createList, createNote, createTable } from "./elements.js";
import { formatBytes, formatCount, formatDuration, formatInteger, formatTime } from "./format.js";

// The interval that `guildhall status` uses.
const EXPIRY_WARNING_DAYS = 60;
const MILLISECONDS_PER_DAY = 86400000;

export function createHealthPanel({ health }) {
  const { status, replicas, workers, standbys } = health;
  const leaderBadge = createReachabilityBadge(health.is_leader_alive);
  return createTable({ Process: "", State: "", Detail: "detail" }, [
    [status.leader ?? "leader", leaderBadge, "leads training"],
    ["standby", ...describeStandbys(standbys)],
    ...replicas.map((replica) => [replica.name, ...describeReplica(replica)]),
    ["workers", ...describeWorkers(workers)],
  ]);
}

function createReachabilityBadge(isReachable) {
  return isReachable ? createBadge("success", "up") : createBadge("error", "unreachable");
}

function describeStandbys(names) {
  if (names.length) return [createReachabilityBadge(true), names.join(", ")];
  return [createBadge("warning", "none"), "training stops if the leader fails"];
}

function describeWorkers(workers) {
  const unreachableNames = workers.filter((worker) => !worker.is_connected).map((worker) => worker.name);
  const detail = unreachableNames.join(", ") || `${workers.length} connected`;
  return [createReachabilityBadge(unreachableNames.length === 0), detail];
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

export async function loadCertificates({ cooperative }) {
  const certificates = await fetchCachedJson("/certificates");
  if (certificates.length === 0) return [];
  const countExpiring = (dayCount) =>
    certificates.filter((each) => new Date(each.expiry_time) - Date.now() < dayCount * MILLISECONDS_PER_DAY).length;
  const { kind, name, expiry_time: expiryTime } = certificates[0];
  const time = formatTime(new Date(expiryTime), cooperative);
  const badge = createExpiryBadge(countExpiring(0), countExpiring(EXPIRY_WARNING_DAYS));
  return [createHeading("Certificates"), createNote(badge, ` Earliest expiry: ${name} (${kind}), ${time}`)];
}

function createExpiryBadge(expiredCount, expiringCount) {
  if (expiredCount) return createBadge("error", `${expiredCount} expired`);
  if (expiringCount) return createBadge("warning", `${expiringCount} expiring within ${EXPIRY_WARNING_DAYS} days`);
  return createBadge("success", "valid");
}

// A member sees its own suspension in its status and explanation.
export async function loadRestoreNotice({ identity }) {
  if (identity.member_id !== null) return [];
  const restore = await fetchJson("/restore");
  const suspensions = [
    [restore.suspended_tokens, "token", "suspended until the operator's review"],
    [restore.unreviewed_member_ids, "member", "suspended until the operator's review"],
    [restore.unconfirmed_member_ids, "member", "skipped until the profile is confirmed"],
  ];
  const messages = suspensions
    .filter(([items]) => items.length > 0)
    .map(([items, noun, state]) => `${formatCount(items.length, noun)} ${state}.`);
  if (restore.needs_reconciliation) messages.push("Settlements and payouts await the treasurer's reconciliation.");
  if (restore.step === null || messages.length === 0) return [];
  return [
    createElement("h2", {}, `The ledger was restored from a backup at step ${formatInteger(restore.step)}`),
    createList(messages),
    createNote("See ", createElement("code", {}, "guildhall restore status"), "."),
  ];
}
