"""What a draft profile would have vetoed and cost in a member's recent steps."""

from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field

from guildhall.accounting.entries import Status
from guildhall.accounting.profiles import Rules, get_total_name, list_projected_rules
from guildhall.accounting.steps.skill_totals import MemberTotals, advance_member_totals
from guildhall.client import Client
from guildhall.config import AgentConfig
from guildhall.data.batch import Batch
from guildhall.data.sources import DatasetChangedError
from guildhall.errors import ExpiredError
from guildhall.formats.entries import Codec
from guildhall.learning.verdict import PASSED, Verdict
from guildhall.member.profile_edits import validate_draft
from guildhall.member.profile_file import ProfileDraft
from guildhall.member.recomputation import UpdateRecomputer
from guildhall.member.step_state import StepState, prefetch_step_states
from guildhall.protection.key_streams import create_seed
from guildhall.protection.noise_keys import NoiseKeyError
from guildhall.protection.splitting import MAX_NOISE_DRAW_COUNT
from guildhall.schemas import Entry


@dataclass(kw_only=True)
class Preview:
    """Covers the member's entries in [start_step, end_step). Credit is a net score, in units of 1e-9 loss."""

    start_step: int
    end_step: int
    # The samples of the paths that could be read, and those among them that the draft omits.
    sample_count: int = 0
    excluded_sample_count: int = 0
    evaluated_count: int = 0
    # Updates that the draft withholds, in total and by the first rule that rejects or cannot be evaluated.
    vetoed_count: int = 0
    vetoed_counts_by_rule: list[int]
    # What the evaluated updates earned, and what those among them earned that the draft withholds.
    # A sample that the draft omits counts as an equal part of its update's score.
    earned_credit: int = 0
    forgone_credit: int = 0
    # Updates that were vetoed and pass the draft. They were never scored, so their credit is unknown.
    unscored_count: int = 0
    # By skill, what the passing updates would gain on the held-out rows of each projected rule.
    held_out_gains: dict[str, int] = field(default_factory=dict)
    # Entries that could not be evaluated, by cause.
    missing_node_counts: Counter[str] = field(default_factory=Counter)
    no_update_count: int = 0
    changed_data_count: int = 0
    expired_count: int = 0

    @property
    def veto_rate(self) -> float | None:
        return self.vetoed_count / self.evaluated_count if self.evaluated_count else None

    def record_verdict(self, entry: Entry, verdict: Verdict, kept_count: int) -> None:
        """kept_count is the number of the path's samples that the draft does not exclude."""
        [visit] = entry.path
        self.sample_count += visit.sample_count
        self.excluded_sample_count += visit.sample_count - kept_count
        self.evaluated_count += 1
        self.earned_credit += entry.score
        if verdict.status != Status.APPLIED:
            self.vetoed_count += 1
            self.vetoed_counts_by_rule[verdict.rule_index] += 1
            self.forgone_credit += entry.score
        elif entry.status == "vetoed":
            self.unscored_count += kept_count > 0
        else:
            used_count = visit.sample_count - visit.excluded_count
            self.forgone_credit += entry.score * max(0, used_count - kept_count) // used_count


def preview_draft(
    client: Client, draft: ProfileDraft, configs: Sequence[AgentConfig], step_count: int
) -> Preview:
    """Evaluate draft on the member's updates in the latest step_count steps. The draft is not sent anywhere.

    Each update is evaluated at its committed parent model, which the draft's vetoes would have changed.
    Totals start at 0 and cover only the evaluated updates.
    """
    validate_draft(client, draft)
    end_step = client.get_status().model_version
    model = client.get_model_manifest(end_step)
    recomputer = UpdateRecomputer(client, draft.member_id, configs, model)
    start_step = max(model.first_version, end_step - step_count)
    preview = Preview(start_step=start_step, end_step=end_step, vetoed_counts_by_rule=[0] * len(draft.rules))
    totals: MemberTotals = {}
    entries = client.iterate_entries(draft.member_id, start_step, end_step)
    for entry, download in prefetch_step_states(client, _select_entries(entries, configs, preview)):
        try:
            state = download.result()
            batch = recomputer.read_visit(entry, state, draft.rules, is_draft=True)
        except DatasetChangedError:
            preview.changed_data_count += 1
        except ExpiredError:
            preview.expired_count += 1
        else:
            verdict = PASSED
            if len(batch):
                verdict = _evaluate_draft(recomputer, entry, state, batch, draft.rules, totals)
            totals = advance_member_totals(totals, draft.rules, verdict.skill_gains)
            preview.record_verdict(entry, verdict, len(batch))
    preview.held_out_gains = {
        rule.skill: totals.get(get_total_name(rule), 0) for rule in list_projected_rules(draft.rules)
    }
    return preview


def _evaluate_draft(
    recomputer: UpdateRecomputer,
    entry: Entry,
    state: StepState,
    batch: Batch,
    rules: Rules,
    totals: MemberTotals,
) -> Verdict:
    """A projection gets larger margins, and a protected node's other noise, as in a visit."""
    projection, noise_seed = recomputer.create_projection(state, rules), _choose_noise_seed(recomputer, entry)
    while True:
        for _ in range(MAX_NOISE_DRAW_COUNT):
            update = recomputer.recompute_update(state, batch, noise_seed, projection).values
            if not projection or state.codec != Codec.INT16_SHARES or projection.has_margins(update):
                break
            noise_seed = create_seed()
        verdict = recomputer.evaluate_rules(state, update, rules, batch, totals)
        if not (projection and projection.raise_margin(verdict, rules)):
            return verdict


def _choose_noise_seed(recomputer: UpdateRecomputer, entry: Entry) -> bytes | None:
    """Without the entry's noise key, other noise of the same size predicts the vetoes equally well."""
    try:
        return recomputer.derive_noise_seed(entry)
    except NoiseKeyError:
        return create_seed()


def _select_entries(
    entries: Iterable[Entry], configs: Sequence[AgentConfig], preview: Preview
) -> Iterator[Entry]:
    """Yield the entries with an update from a node in configs, and count the others in preview."""
    node_ids = {config.name for config in configs}
    for entry in entries:
        if entry.status == "skipped" or not entry.path:
            preview.no_update_count += 1
        elif (node_id := entry.path[0].node_id) not in node_ids:
            preview.missing_node_counts[node_id] += 1
        else:
            yield entry
