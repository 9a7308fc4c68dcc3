// Rules, verdicts and limits in plain words.

import { formatCount, formatInteger, formatPercent, formatRange } from "./format.js";

const DISCOUNT_SCALE = 1000;
const SCORE_UNITS_PER_LOSS = 1e9;

// By status, except that not_due is a result of its own: unlike other skips, it costs the member nothing.
export const RESULTS = {
  applied: { style: "applied", symbol: "✓", label: "applied" },
  vetoed: { style: "vetoed", symbol: "×", label: "vetoed" },
  skipped: { style: "skipped", symbol: "–", label: "skipped" },
  not_due: { style: "not-due", symbol: "·", label: "between visits" },
};

export const getResult = ({ status, reason }) => RESULTS[reason === "not_due" ? reason : status];

export const SKIP_CAUSES = {
  absent: "No node was connected.",
  small_nodes: "The larger nodes were unusable, and the others have too few rows to be visited in every step.",
  late: "No node answered the visit in time.",
  unresponsive: "No node has answered in time since it missed a visit.",
  slow_nodes: "The nodes compute too slowly, or their network delays vary too much, to be visited in every step.",
  profile_refused: "A node refused a request that would have weakened the profile.",
  node_error: "No node could complete the visit.",
  not_due: "Nothing is lost: this step's samples belong to an earlier, larger visit.",
  invalid: "The node's reply was malformed or not finite, or made the validation loss undefined.",
  no_data: "No node had usable data.",
  undefined_loss: "The service left out some members to find an update that broke the model.",
  no_custodian: "The service reached no custodian, which a protected node needs.",
  small_group: "The step had fewer members than the node demands to hide its words.",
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
    describeRule: ({ skill, limit, is_projected: isProjected }) =>
      isProjected
        ? `Each update loses the part that teaches the examples of ${skill}, and the rest may gain at most ${limit} on them.`
        : `No update may improve ${skill} by more than ${limit}.`,
    describeVeto: (value, rule) =>
      `The update would have improved the skill ${rule.skill} by ${value}, above the limit.`,
  },
  max_skill_loss: {
    describeRule: ({ skill, limit }) => `No update may worsen ${skill} by more than ${limit}.`,
    describeVeto: (value, rule) =>
      `The update would have worsened the skill ${rule.skill} by ${value}, above the limit.`,
  },
  max_total_skill_gain: {
    describeRule: ({ skill, limit }) => `All updates together may improve ${skill} by at most ${limit}.`,
    describeVeto: (value, rule) =>
      `The update would have taken the total gain of the skill ${rule.skill} to ${value}, above the limit.`,
  },
  max_update_norm: {
    describeRule: ({ limit }) => `No update may have a size (L2 norm) above ${limit}.`,
    describeVeto: (value) => `The update had a size (L2 norm) of ${value}, which is above the limit.`,
  },
};

const LIMIT_ADVICE = "The limit is a change of the model's error on the skill's examples; 0 allows none.";

// The rules that a member can draft. fields are the parameters that it chooses.
export const RULE_CHOICES = [
  {
    label: "Keep training, but avoid teaching a skill",
    template: { type: "max_skill_gain", is_projected: true },
    fields: ["skill", "limit"],
    advice: `The rest of each update still earns. Some of the skill can still leak, which your profile then shows. ${LIMIT_ADVICE}`,
  },
  {
    label: "Do not use our examples of a task",
    template: { type: "exclude_task" },
    fields: ["task"],
    advice: "Your nodes omit those examples. Your other examples may still help that task.",
  },
  {
    label: "Limit our total gain on a skill",
    template: { type: "max_total_skill_gain" },
    fields: ["skill", "limit"],
    advice: `An update that would take the total above the limit is vetoed. That often costs half of your pay. ${LIMIT_ADVICE}`,
  },
  {
    label: "Veto each update that improves a skill",
    template: { type: "max_skill_gain" },
    fields: ["skill", "limit"],
    advice: `Most updates improve most skills a little, so this can cost nearly all of your pay. ${LIMIT_ADVICE}`,
  },
  {
    label: "Veto each update that worsens a skill",
    template: { type: "max_skill_loss" },
    fields: ["skill", "limit"],
    advice: `The skill must be one of your own. ${LIMIT_ADVICE}`,
  },
  {
    label: "Veto each large update",
    template: { type: "max_update_norm" },
    fields: ["limit"],
    advice: "The limit is the update's size (L2 norm), including its noise. With 0, every update is vetoed.",
  },
  {
    label: "Stop using our data",
    template: { type: "deny_all" },
    fields: [],
    advice: "Your nodes are not visited, and you earn nothing. The model keeps what it has learned.",
  },
];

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
  return `${formatRule(rule, ruleIndex)}. ${RULE_TEXTS[rule.type].describeVeto(value, rule)}`;
}

export function describeRunningTotal({ skill, limit }, { step, totalsBySkill }) {
  const total = Number(totalsBySkill.get(skill) ?? 0) / SCORE_UNITS_PER_LOSS;
  const share = total > 0 && limit > 0 ? `, which is ${formatPercent(total, limit)} of the limit` : "";
  return `Running total before step ${formatInteger(step)}: ${Number(total.toPrecision(4))}${share}.`;
}

// gain is in score units.
export function describeHeldOutGain(gain) {
  if (Number(gain) === 0) return "What still leaks: nothing has been measured under this rule yet.";
  const change = Number(gain) / SCORE_UNITS_PER_LOSS;
  const size = Number(Math.abs(change).toPrecision(3));
  const effect =
    change > 0
      ? `lowered the model's error by ${size} in total, so they still teach it that much`
      : `raised the model's error by ${size} in total, so this shows no leak`;
  return `What still leaks: on examples of the skill that the removal never uses, the updates have ${effect}.`;
}

export function describePeriod(period) {
  return `Period ${period}: the member is far away, so 1 step in ${period} visits it, for ${period} times the samples.`;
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

// Returns a sentence for the limit on credit per sample and one for the operator's decision, if they apply.
export function listReductions(settlement, memberId) {
  const adjustment = settlement.adjustments.findLast((each) => each.member_id === memberId);
  // A discount of 0 revokes the earlier decisions.
  const percent = adjustment?.discount_percent ?? 0;
  const sentences = [];
  if (Object.hasOwn(settlement.excess_scores, memberId) && percent < 100) {
    const excessScore = Number(settlement.excess_scores[memberId]);
    // The limit precedes the operator's discount, which the weight includes.
    const limitedWeight = (100 * Number(settlement.weights[memberId])) / (100 - percent);
    const share = formatPercent(excessScore, excessScore + limitedWeight);
    sentences.push(`The limit on credit per sample removes ${share} of this month's weight.`);
  }
  if (percent > 0) {
    const decision = percent === 100 ? "excluded the member from this month" : `discounted this month by ${percent}%`;
    sentences.push(`The operator ${decision}. Reason: ${adjustment.reason}`);
  }
  return sentences;
}
