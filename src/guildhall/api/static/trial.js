// A trial of the draft on the member's next updates, and what the draft would cost. A trial vetoes nothing.

import { handleAction } from "./actions.js";
import { clearCache, fetchJson, loadCachedValue, requestRefresh, sendJson } from "./api.js";
import { getDraft, hasSameRules, setDraftRules } from "./draft.js";
import {
  createBadge,
  createButton,
  createElement,
  createList,
  createMetric,
  createNote,
  formatCommands,
  getElement,
} from "./elements.js";
import { InputError } from "./errors.js";
import { formatAmount, formatCount, formatInteger, formatPercent } from "./format.js";
import { describeRule } from "./wording.js";

const STATE_LABELS = {
  running: "Trial running",
  completed: "Trial completed",
  expired: "Trial expired",
  stopped: "Trial stopped",
};
// The draft above the report can have changed since the trial began.
const COST_LABEL = "The tested rules, which are listed below, would cost about";
// The server previews a whole settlement for each report.
const REPORT_LIFETIME_MS = 6000;

let shownRules = [];

export async function loadTrial({ identity, cooperative, selection }) {
  if (identity.member_id === null) return [];
  const query = selection.revenue === null ? "" : `?revenue_cents=${selection.revenue}`;
  const path = `/members/${identity.member_id}/trial${query}`;
  let report;
  try {
    report = await loadCachedValue(path, () => fetchJson(path), REPORT_LIFETIME_MS);
  } catch (error) {
    if (error.status === 404) return [];
    throw error;
  }
  shownRules = report.rules;
  const progress = ` ${formatInteger(report.evaluated_count)} of ${formatCount(report.update_count, "update")} tested.`;
  const rules = report.rules.map((rule, index) => {
    const count = report.vetoed_counts_by_rule[index];
    const result = report.evaluated_count ? `Would have vetoed ${formatCount(count, "update")}.` : "Not tested yet.";
    return [describeRule(rule), createNote(result)];
  });
  const buttons = [createButton("copy-trial", "Use these rules as the draft")];
  if (report.state === "running") buttons.unshift(createButton("stop-trial", "Stop the trial"));
  return [
    createElement("p", {}, createBadge("not-due", STATE_LABELS[report.state]), progress, " A trial vetoes nothing."),
    createCost(report, cooperative),
    createList(rules),
    createList(report.notes.map(formatCommands)),
    createElement("div", { class: "buttons" }, buttons),
  ];
}

function createCost(report, cooperative) {
  if (report.forgone_pay_fraction === null) return createNote("The cost appears once an update has been tested.");
  const share = `${formatPercent(report.forgone_pay_fraction, 1)} of your pay`;
  if (report.forgone_cents === null) {
    const link = createButton("enter-revenue", "Enter an expected revenue");
    return createElement(
      "dl",
      {},
      createMetric(COST_LABEL, share, [link, " to see this in money."]),
    );
  }
  const [cost, amount, revenue] = [report.forgone_cents, report.amount_cents, report.revenue_cents].map((cents) =>
    formatAmount(cents, cooperative),
  );
  const detail = `That is ${share} of ${amount}, if the cooperative's revenue is ${revenue}.`;
  return createElement("dl", {}, createMetric(COST_LABEL, `${cost} a month`, detail));
}

async function startTrial() {
  const { memberId, baseRules, rules } = getDraft();
  if (hasSameRules(rules, baseRules)) throw new InputError("The draft has no changes. Add a rule first.");
  await sendJson("PUT", `/members/${memberId}/trial`, { rules }, { usesTicket: true });
  clearCache();
  requestRefresh();
  return "The trial has started. It continues if you close this page.";
}

async function runTrialAction({ target }) {
  if (target.dataset.action === "enter-revenue") getElement("revenue").focus();
  if (target.dataset.action === "copy-trial") {
    setDraftRules(shownRules);
    getElement("draft").focus();
  }
  if (target.dataset.action !== "stop-trial") return;
  await sendJson("DELETE", `/members/${getDraft().memberId}/trial`, undefined, { usesTicket: true });
  getElement("trial-start").focus();
  clearCache();
  requestRefresh();
  return "The trial is stopped.";
}

handleAction("trial-start", "click", "trial-status", startTrial);
handleAction("trial", "click", "trial-status", runTrialAction);
