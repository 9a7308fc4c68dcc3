// Rules, verdicts and limits in plain words.

import { formatCount, formatInteger, formatPercent, formatRange } from "./format.js";

const DISCOUNT_SCALE = 1000;

export const SKIP_CAUSES = {
  absent: "No node was connected.",
  late: "No node answered the visit in time.",
  unresponsive: "No node has answered in time since it missed a visit.",
  slow_nodes: "The nodes compute too slowly to be visited in every step.",
  node_error: "No node could complete the visit.",
  not_due: "The member is distant, so it supplied this step's samples in an earlier, larger visit.",
  invalid: "The node's reply was malformed or not finite.",
  no_data: "No node had usable data.",
  small_group: "The step was too small to hide the words of a node that has not consented to disclosure to members.",
  rule_error: "A rule could not be evaluated, so the update was withheld.",
  profile_cost: "The profile's probes are too large to evaluate in every step.",
  all_excluded: "The profile excludes the tasks of all samples that were drawn.",
  model_change: "The operator changed the model, so the step visited nobody.",
  unconfirmed: "The member had not confirmed its profile.",
  unreviewed: "The operator had not reinstated the member since the ledger was restored.",
};

// By rule type: what the rule means, and what the measurement of its veto means.
export const RULE_TEXTS = {
  deny_all: {
    describeRule: () => "The member's data is not used.",
    describeVeto: () => "The rule refuses every update.",
  },
  exclude_task: {
    describeRule: ({ task }) => `Examples of the task ${task} are not used.`,
    describeVeto: (value) => `Examples of the excluded task in the update: ${value}.`,
  },
  max_skill_gain: {
    describeRule: ({ skill, limit }) => `No update may improve ${skill} by more than ${limit}.`,
    describeVeto: (value) => `The update would have improved the skill by ${value}, which is above the limit.`,
  },
  max_skill_loss: {
    describeRule: ({ skill, limit }) => `No update may worsen ${skill} by more than ${limit}.`,
    describeVeto: (value) => `The update would have worsened the skill by ${value}, which is above the limit.`,
  },
  max_total_skill_gain: {
    describeRule: ({ skill, limit }) => `All updates together may improve ${skill} by at most ${limit}.`,
    describeVeto: (value) => `The update would have taken the total gain to ${value}, which is above the limit.`,
  },
  max_update_norm: {
    describeRule: ({ limit }) => `No update may have a size (L2 norm) above ${limit}.`,
    describeVeto: (value) => `The update had a size (L2 norm) of ${value}, which is above the limit.`,
  },
};

export const describeRule = (rule) => RULE_TEXTS[rule.type].describeRule(rule);

// The form of `guildhall profile show`, which numbers rules from 0.
export function formatRule({ type, ...parameters }, index) {
  const assignments = Object.entries(parameters).map(([name, value]) => `${name}=${value}`);
  return [`Rule ${index}:`, type, ...assignments].join(" ");
}

export function describeVeto({ measurement, rule_index: ruleIndex }, rule) {
  const rounded = Number(measurement.toPrecision(4));
  // Rounding must not make the measurement appear to be within the limit.
  const value = rounded <= rule.limit ? measurement : rounded;
  return `${formatRule(rule, ruleIndex)}. ${RULE_TEXTS[rule.type].describeVeto(value)}`;
}

export function describeAppliedUpdate({ score, discount }) {
  const effect = score === 0 ? "did not change" : score > 0 ? "lowered" : "raised";
  const sentences = [`The update ${effect} the validation loss.`];
  if (discount) sentences.push(`The pay rules shrank it by ${formatPercent(discount, DISCOUNT_SCALE)}.`);
  return sentences.join(" ");
}

export function describeVisit(visit, step) {
  const samples = formatRange(visit.sample_start, visit.sample_start + visit.sample_count);
  const parts = [`Samples ${samples} of ${visit.node_id}, through ${visit.worker}`];
  if (visit.attempt) parts.push(`attempt ${visit.attempt}`);
  if (visit.excluded_count) parts.push(`${formatCount(visit.excluded_count, "sample")} of excluded tasks omitted`);
  if (visit.model_version < step) {
    const lag = formatCount(step - visit.model_version, "step");
    parts.push(`computed on model version ${formatInteger(visit.model_version)} and used ${lag} later`);
  }
  return `${parts.join("; ")}.`;
}

// Returns "" unless the limit on credit per sample reduced the member's settlement weight.
export function describeSettlementLimit(settlement, memberId) {
  if (!Object.hasOwn(settlement.excess_scores, memberId)) return "";
  const excessScore = Number(settlement.excess_scores[memberId]);
  const share = formatPercent(excessScore, excessScore + Number(settlement.weights[memberId]));
  return `The limit on credit per sample removes ${share} of this month's weight.`;
}
