// One member's balance, recent entries and profile, and the table of all balances.

import { fetchJson } from "./api.js";
import {
  createBadge,
  createElement,
  createMetric,
  createNote,
  createSvgElement,
  createTable,
  setOptions,
} from "./elements.js";
import { formatInteger, formatPercent } from "./format.js";

const RECENT_STEP_COUNT = 100;

export async function loadMembers({ identity, health }) {
  const isStaff = identity.member_id === null;
  const balances = isStaff ? (await fetchJson("/balances")).balances : {};
  const memberIds = isStaff ? Object.keys(balances).sort() : [identity.member_id];
  const memberId = setOptions("member-select", memberIds.map((id) => [id, id]));
  if (memberId === "") return { member: createNote("The cooperative has no members yet.") };
  return {
    member: await loadMember(memberId, identity.role, health.status.model_version),
    balances: createBalanceTable(balances),
  };
}

const getNetCredit = ({ credit, penalty }) => BigInt(credit) - BigInt(penalty);

async function loadMember(memberId, role, modelVersion) {
  const startStep = Math.max(0, modelVersion - RECENT_STEP_COUNT);
  const [balance, { entries }, profile] = await Promise.all([
    fetchJson(`/members/${memberId}/balance`),
    fetchJson(`/members/${memberId}/entries?start_step=${startStep}&limit=${RECENT_STEP_COUNT}`),
    role === "treasurer" ? null : fetchJson(`/members/${memberId}/profile`),
  ]);
  const metrics = [
    createMetric("Credit", formatInteger(balance.credit), "sum of positive scores"),
    createMetric("Penalty", formatInteger(balance.penalty), "sum of negative scores"),
    createMetric("Net", formatInteger(getNetCredit(balance)), `at model version ${balance.model_version}`),
  ];
  const columns = [createReasonList(entries), ...(profile === null ? [] : [createProfile(profile)])];
  return [
    createElement("dl", { class: "metrics" }, metrics),
    createElement("h3", {}, `Latest ${entries.length} entries; select one to see its step`),
    createElement("div", { class: "timeline" }, entries.map(createTimelineButton)),
    createElement("div", { class: "columns" }, columns),
  ];
}

function createTimelineButton({ step, status, reason }) {
  const title = `Step ${step}: ${status}${reason === null ? "" : ` (${reason})`}`;
  // Keyboard users reach the same steps through the step form.
  return createElement("button", { class: status, title, tabindex: -1, "data-step": step });
}

function createReasonList(entries) {
  const groups = [...Map.groupBy(entries, (entry) => entry.reason).values()];
  groups.sort((first, second) => second.length - first.length);
  const rows = groups.map((group) => [
    createBadge(group[0].status, group[0].status),
    group[0].reason ?? "",
    formatPercent(group.length, entries.length),
  ]);
  const table = createTable({ Result: "", Reason: "detail", Share: "number" }, rows);
  return createElement("div", {}, createElement("h3", {}, "Vetoes and skips in these entries"), table);
}

function createProfile({ version, rules }) {
  const items = rules.map(({ type, ...parameters }) => {
    const assignments = Object.entries(parameters).map(([name, value]) => ` ${name}=${value}`);
    return createElement("li", {}, type, createElement("span", { class: "muted" }, assignments));
  });
  const list = rules.length ? createElement("ol", {}, items) : createNote("No rules.");
  return createElement("div", {}, createElement("h3", {}, `Profile version ${version}`), list);
}

function createBalanceTable(balances) {
  const members = Object.entries(balances).map(([id, totals]) => ({ id, net: getNetCredit(totals) }));
  members.sort((first, second) => Number(second.net - first.net));
  const rows = members.map(({ id, net }) => {
    const width = net > 0 ? formatPercent(Number(net), Number(members[0].net)) : 0;
    const bar = createSvgElement("rect", { width, height: "100%", rx: 3 });
    return [id, createSvgElement("svg", { class: "bar", "aria-hidden": true }, bar), formatInteger(net)];
  });
  return createTable({ Member: "", "": "", Net: "number" }, rows);
}
