"""The history checker, the audit and the recomputation detect defects introduced into a real run."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from guildhall.accounting.control.events import (
    Event,
    HeldOutSetReplaced,
    PolicyChanged,
    ProfileEdited,
    SampleLimitChanged,
)
from guildhall.accounting.control.months import Month, get_next_month
from guildhall.accounting.control.state import apply_events
from guildhall.accounting.entries import Reason, Status
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.profiles import DenyAll, ExcludeTask, MaxSkillGain, MaxTotalSkillGain, MaxUpdateNorm
from guildhall.accounting.records import ScoringSubset, decode_record
from guildhall.client.key_files import SigningKey
from guildhall.config import load_config
from guildhall.formats.entries import Codec
from guildhall.formats.weights import Checkpoint, decode_checkpoint, encode_checkpoint
from guildhall.schemas import ProfileReceipt
from guildhall.testing.checks.evidence import Evidence
from guildhall.testing.checks.progress import Participation, find_learning_shortfalls
from guildhall.testing.checks.recomputation import choose_steps
from guildhall.testing.recording.history import FaultRecord, Request
from guildhall.testing.recording.run_directory import RunDirectory
from guildhall.testing.recording.runner import record_local_run
from guildhall.testing.results.verification import HISTORY_CHECKS
from guildhall.testing.workload.spec import Fault, RuleMix, Stragglers, Traffic
from tests.support.member_keys import create_signed_edit
from tests.support.scenarios import REVENUE_CENTS, create_test_workload
from tests.support.tampering import TamperedRun

# Each function that introduces a defect, with the checks that must report it.
DEFECTS = {}
# Those of the recorded run, by member_id.
SIGNING_KEYS = {}


def expect_detection(*check_names):
    def register_defect(introduce_defect):
        DEFECTS[introduce_defect] = set(check_names)
        return introduce_defect

    return register_defect


@pytest.fixture(scope="module")
def run_directory(tmp_path_factory):
    async def train_and_settle(driver):
        for path in driver.session.key_directories[-1].glob("*.signing.key"):
            key = load_config(path, SigningKey)
            SIGNING_KEYS[key.member_id] = key
        await driver.wait_for_new_steps(20)
        await driver.traffic.close_month(REVENUE_CENTS)
        for kind in driver.workload.traffic.read_weights:
            await driver.session.send_request(Request(kind, "auditor", "member-000"))
        await driver.wait_for_new_steps(60)

    workload = create_test_workload(
        policy=TrainingPolicy(target_batch_size=48, scoring="direct", validation_draw_size=32),
        stragglers=Stragglers(absent_fraction=0, delayed_fraction=0),
        rules=RuleMix(member_fraction=0.5, probe_sample_count=16),
        traffic=Traffic(reads_per_second=30, edits_per_second=5),
    )
    directory = RunDirectory(tmp_path_factory.mktemp("run"))
    record_local_run(workload, directory, train_and_settle)
    return directory


def pin_rules(run, member_index, rules, is_signed=True):
    """Make the last step pin a new profile version with rules."""
    run.entries["profile_version"][member_index] += 1
    records = [*(decode_record(frame.record) for frame in run.earlier_frames), run.record]
    control = apply_events(None, (event for record in records for event in record.events))
    edit = create_signed_edit(SIGNING_KEYS[run.ledger.member_ids[member_index]], control, rules)
    pin_change(run, edit if is_signed else ProfileEdited(edit.member_id, edit.version, rules))


def pin_change(run, change):
    record = run.record
    event = Event(record.control_sequence + 1, change, run.step, record.begin_revision)
    run.record = replace(record, events=(*record.events, event), control_sequence=event.sequence)


@expect_detection("audit", "recomputation")
def apply_update_twice(run):
    run.weights += run.compute_member_update(run.list_applied_indexes()[0])


@expect_detection("recomputation")
def apply_update_twice_with_matching_fingerprint(run):
    apply_update_twice(run)
    run.entries["fingerprint"][run.list_applied_indexes()[0]] *= 2


@expect_detection("recomputation")
def conceal_the_rounding_of_a_visit(run):
    run.entries["codec"][run.list_applied_indexes()[0]] = Codec.FLOAT32


@expect_detection("recomputation")
def conceal_the_rounding_of_the_trunk(run):
    run.entries["codec"][run.list_applied_indexes()[0]] = Codec.INT8_SPLIT


@expect_detection("recomputation")
def record_noise_of_a_consenting_node(run):
    run.entries["has_noise"][run.list_applied_indexes()[0]] = 1


@expect_detection("check_learning_rates_follow_the_pinned_policy")
def record_another_learning_rate(run):
    run.record = replace(run.record, learning_rate=2 * run.record.learning_rate)


@expect_detection("check_scoring_follows_the_pinned_policy")
def record_another_scoring_method(run):
    run.record = replace(run.record, scoring="sampled")


@expect_detection("check_scoring_follows_the_pinned_policy", "recomputation")
def record_subset_under_direct_scoring(run):
    run.record = replace(run.record, scoring_subset=ScoringSubset((0, 1), (0.5, 0.5)))


@expect_detection("check_gradients_are_fresh", "audit")
def record_lag(run):
    pin_change(run, PolicyChanged(replace(run.ledger.policies[-1], max_staleness=1)))
    run.entries["lag"][run.list_applied_indexes()[0]] = 1
    run.record = replace(run.record, staleness=1)


@expect_detection("check_samples_are_used_once")
def skip_one_sample(run):
    run.entries["sample_start"][run.list_applied_indexes()[0]] += 1


@expect_detection("check_periods_change_only_at_their_boundaries", "audit")
def exceed_max_period(run):
    pin_change(run, PolicyChanged(replace(run.ledger.policies[-1], max_period=1)))
    run.entries["period_exponent"][run.list_applied_indexes()[0]] = 1


@expect_detection("check_periods_change_only_at_their_boundaries", "audit")
def start_period_between_its_multiples(run):
    index = skip_without_path(run, Reason.NOT_DUE)
    run.entries["period_exponent"][index] = run.step.bit_length()


@expect_detection("check_paths_follow_the_quotas")
def supply_the_quota_of_one_step_for_a_period(run):
    run.entries["period_exponent"][run.list_applied_indexes()[0]] = 1


@expect_detection("check_due_members_are_visited", "audit")
def skip_due_member_as_not_due(run):
    skip_without_path(run, Reason.NOT_DUE)


@expect_detection("check_due_members_are_visited")
def skip_member_with_data_for_no_data(run):
    skip_without_path(run, Reason.NO_DATA)


@expect_detection("check_paths_follow_the_quotas")
def exceed_a_quota(run):
    run.entries["sample_count"][run.list_applied_indexes()[0]] += 1


@expect_detection("check_paths_follow_the_quotas")
def record_another_batch_size(run):
    run.record = replace(run.record, batch_size=run.record.batch_size - 1)


@expect_detection("check_paths_follow_the_quotas")
def ignore_a_sample_limit(run):
    pin_change(run, SampleLimitChanged(run.ledger.member_ids[run.list_applied_indexes()[0]], 1))


@expect_detection("check_samples_are_used_once")
def repeat_samples_of_an_earlier_step(run):
    run.entries["sample_start"] = 0


@expect_detection("audit", "recomputation")
def credit_update_without_applying_it(run):
    run.weights -= run.compute_member_update(run.list_applied_indexes()[0])


@expect_detection("audit", "check_only_applied_entries_have_credit", "check_skipped_entries_have_reasons")
def credit_skipped_member(run):
    credit_update_without_applying_it(run)
    run.entries["status"][run.list_applied_indexes()[0]] = Status.SKIPPED


def skip_applied_member(run, reason):
    index = run.list_applied_indexes()[0]
    credit_update_without_applying_it(run)
    run.entries[["status", "reason", "score"]][index] = Status.SKIPPED, reason, 0
    run.record = replace(run.record, half_differences=run.record.half_differences[4:])
    return index


def skip_without_path(run, reason):
    index = skip_applied_member(run, reason)
    run.entries[["sample_count", "fingerprint"]][index] = 0, 0
    return index


@expect_detection("check_due_members_are_visited", "audit")
def skip_member_for_the_cost_of_a_cheap_profile(run):
    skip_without_path(run, Reason.PROFILE_COST)


@expect_detection("recomputation")
def exclude_samples_that_no_rule_excludes(run):
    index = skip_applied_member(run, Reason.ALL_EXCLUDED)
    run.entries["excluded_count"][index] = run.entries["sample_count"][index]


@expect_detection("audit", "check_empty_steps_keep_the_weights")
def apply_updates_without_crediting_them(run):
    run.entries[["status", "reason", "score"]] = Status.SKIPPED, Reason.LATE, 0


@expect_detection("recomputation")
def swap_two_scores(run):
    indexes = run.list_applied_indexes()[:2]
    run.entries["score"][indexes] = run.entries["score"][indexes[::-1]]


@expect_detection("recomputation")
def raise_a_label_product(run):
    run.entries["label_product"][run.list_applied_indexes()[0]] += 1000


@expect_detection("recomputation")
def lower_an_update_norm(run):
    for column in "update_norm", "trunk_norm":
        run.entries[column][run.list_applied_indexes()[0]] *= 0.99


@expect_detection("recomputation")
def apply_update_that_a_rule_rejects(run):
    skills = [task.name for task in run.ledger.creation.manifest.model.tasks]
    for index in run.list_applied_indexes():
        pin_rules(run, index, tuple(map(MaxSkillGain, skills)))


@expect_detection("recomputation")
def veto_update_that_the_rules_pass(run):
    index = run.list_applied_indexes()[0]
    pin_rules(run, index, (MaxUpdateNorm(1e6),))
    credit_update_without_applying_it(run)
    run.entries[["status", "reason", "score"]][index] = Status.VETOED, Reason.MAX_UPDATE_NORM, 0
    run.entries["fingerprint"][index] = 0


@expect_detection("recomputation")
def apply_update_with_an_excluded_task(run):
    rules = tuple(ExcludeTask(task.name) for task in run.ledger.creation.manifest.model.tasks)
    pin_rules(run, run.list_applied_indexes()[0], rules)


@expect_detection("recomputation")
def omit_gain_from_a_total(run):
    pin_rules(run, run.list_applied_indexes()[0], (MaxTotalSkillGain("insurance-risk", 1.0),))


@expect_detection("audit", "check_gains_stay_within_total_limits")
def exceed_a_total_limit_by_one_unit(run):
    omit_gain_from_a_total(run)
    run.entries["skill_gains"][run.list_applied_indexes()[0], 0] = 10**9 + 1


@expect_detection("audit", "check_statuses_agree_with_the_rules")
def apply_update_under_deny_all(run):
    pin_rules(run, run.list_applied_indexes()[0], (DenyAll(),))


@expect_detection("recomputation")
def keep_optimizer_state_of_an_aborted_step(run):
    frame = run.earlier_frames[8]
    checkpoint = decode_checkpoint(frame.checkpoint)
    decayed = Checkpoint(checkpoint.second_moment * np.float32(0.95), checkpoint.cursors)
    run.earlier_frames[8] = replace(frame, checkpoint=encode_checkpoint(decayed))


@expect_detection(
    "audit",
    "check_steps_use_acknowledged_profiles",
    "check_entries_record_the_pinned_profiles",
    "check_old_profiles_end_within_the_in_flight_limit",
)
def use_stale_profile(run):
    run.entries["profile_version"] = 0


@expect_detection("check_steps_use_acknowledged_profiles")
def acknowledge_edit_before_storing_it(run):
    edits = run.list_successes("edit")
    last_edit = max(edits, key=lambda edit: edit.decode_response(ProfileReceipt).effective_step)
    run.repeat_operation(last_edit, run.operations[0])


@expect_detection("check_acknowledged_edits_are_retained")
def lose_acknowledged_edit(run):
    run.replace_last_response("edit", version=10_000)


@expect_detection("check_versions_come_from_accepted_edits")
def store_refused_edits(run):
    for edit in [operation for operation in run.operations if operation.request.kind == "edit"]:
        run.replace_operation(edit, status_code=409)


@expect_detection("audit", "check_relaxations_are_signed")
def remove_rule_without_a_signature(run):
    index = run.list_applied_indexes()[0]
    pin_rules(run, index, (DenyAll(),))
    pin_rules(run, index, (), is_signed=False)


@expect_detection("check_nodes_refuse_no_pinned_profile")
def refuse_pinned_profile(run):
    run.entries[["status", "reason"]][0] = Status.SKIPPED, Reason.PROFILE_REFUSED


@expect_detection("check_members_act_only_for_themselves")
def accept_edit_from_another_client(run):
    edit = run.list_successes("edit")[0]
    run.replace_operation(edit, request=replace(edit.request, client="auditor"))


@expect_detection("check_versions_never_decrease")
def serve_stale_balance(run):
    run.repeat_operation(run.list_successes("balance")[0], run.operations[-1])


@expect_detection("check_versions_never_decrease")
def report_committed_step_as_missing(run):
    run.replace_operation(run.operations[-1], request=Request("step", "auditor", number=0), status_code=404)


@expect_detection("check_profile_reads_are_current")
def serve_stale_profiles(run):
    for read in run.list_successes("profile"):
        run.repeat_operation(read, run.operations[-1])


@expect_detection("check_observed_steps_are_retained")
def lose_committed_step(run):
    run.replace_last_response("status", model_version=run.step + 2)


@expect_detection("audit", "check_steps_form_one_chain")
def fork_the_chain(run):
    run.record = replace(run.record, parent_hash=run.ledger.hashes[run.step - 1])


@expect_detection("audit", "check_each_enrolled_member_has_one_entry")
def omit_an_entry(run):
    run.entries = run.entries[1:]


@expect_detection("audit", "check_sample_counts_follow_the_pinned_policy")
def omit_the_draw(run):
    run.record = replace(run.record, validation_draw=None)


@expect_detection("check_held_out_samples_are_never_scored")
def use_the_pool_as_held_out_set(run):
    pin_change(run, HeldOutSetReplaced(run.record.validation_set))


@expect_detection("audit", "check_steps_use_the_pinned_validation_set")
def score_on_another_validation_set(run):
    run.record = replace(
        run.record, validation_set=min(run.ledger.assets.keys() - {run.record.validation_set})
    )


@expect_detection(
    "check_models_match_the_ledger",
    "check_steps_match_the_ledger",
    "check_entry_pages_match_the_ledger",
    "check_balances_match_a_committed_prefix",
    "check_profile_versions_are_immutable",
)
def serve_speculative_state(run):
    run.replace_last_response("model", sha256="0" * 64)
    run.replace_last_response("step", entries=[])
    run.replace_last_response("entries", entries=[])
    run.replace_last_response("balance", credit=1)
    run.replace_last_response("profile", rules=[{"type": "deny_all"}])


@expect_detection("check_servers_have_no_internal_errors")
def fail_with_an_internal_error(run):
    run.replace_operation(run.operations[-1], status_code=500)


@expect_detection("audit", "check_each_month_has_one_settlement")
def store_second_settlement(run):
    run.settlements *= 2


@expect_detection("check_each_month_has_one_settlement")
def return_second_settlement(run):
    run.replace_last_response("settle", revenue_cents=REVENUE_CENTS + 1)


@expect_detection("audit", "check_amounts_follow_from_the_entries", "check_payouts_are_unique_and_exact")
def move_one_cent(run):
    amounts = run.settlements[0].settlement.amounts
    lowest_id, *_, highest_id = sorted(amounts, key=amounts.get)
    amounts[highest_id] -= 1
    amounts[lowest_id] += 1


@expect_detection("audit", "check_months_partition_the_steps")
def leave_a_step_between_months(run):
    run.months[-1] = replace(run.months[-1], start_step=run.months[-1].start_step + 1)


@expect_detection("check_months_end_only_when_due")
def close_the_following_month(run):
    last = run.months.pop()
    run.months += [replace(last, end_step=run.step), Month(get_next_month(last.month), run.step)]


@expect_detection("check_months_end_only_when_due")
def end_month_on_the_clock_of_one_host(run):
    targets = "ledger-0", "orchestrator-0", "api-0"
    run.faults.append(FaultRecord(kind="clock_skew", targets=targets, start_time=0, end_time=np.inf))
    close_the_following_month(run)


@expect_detection("check_closes_take_effect_in_real_time")
def report_closed_month_as_open(run):
    run.replace_last_response("status", open_month=run.months[0].month)


@expect_detection("check_open_months_refuse_payouts")
def pay_during_the_open_month(run):
    run.repeat_operation(run.list_successes("payout")[0], run.operations[0])


@expect_detection("check_payouts_come_from_accepted_requests")
def store_refused_payouts(run):
    for payout in [operation for operation in run.operations if operation.request.kind == "payout"]:
        run.replace_operation(payout, status_code=409)


def test_unmodified_run_has_no_violation(run_directory):
    assert TamperedRun(run_directory).find_violations() == {}


@pytest.mark.parametrize("introduce_defect", DEFECTS)
def test_defect_is_detected(run_directory, introduce_defect):
    run = TamperedRun(run_directory)
    introduce_defect(run)
    assert DEFECTS[introduce_defect] <= run.find_violations().keys()


def test_every_check_has_a_defect():
    assert {check.__name__ for check in HISTORY_CHECKS} <= set.union(*DEFECTS.values())


def test_steps_of_a_fault_are_among_the_recomputed_ones(run_directory):
    evidence = Evidence.load(run_directory)
    step = int(np.flatnonzero(evidence.ledger.is_applied.any(axis=1))[-1])
    # Only the last step commits in the fault.
    evidence.commit_times[step] = start_time = evidence.interval.end_time + 1000
    evidence.faults.append(FaultRecord(kind="kill agent", targets=(), start_time=start_time, end_time=np.inf))
    assert step in choose_steps(evidence, range(step + 1))


def test_skipping_a_member_is_a_shortfall_only_while_it_is_healthy(run_directory):
    evidence = Evidence.load(run_directory)
    evidence.ledger.entries["status"][:, 0] = Status.SKIPPED
    participation = Participation(evidence)
    assert not len(participation.counted_steps)
    assert "member_id=member-000 took part in 0.0% of steps" in participation.find_shortfalls()

    targets = "member-000-node-0", "member-000-node-1"
    evidence.faults.append(FaultRecord(kind="kill agent", targets=targets, start_time=0, end_time=np.inf))
    participation = Participation(evidence)
    assert len(participation.counted_steps)
    assert not any("member-000" in shortfall for shortfall in participation.find_shortfalls())


def load_with_period(run_directory, latency_seconds, **fields):
    """Return the evidence as if member-000 had latency_seconds, and period 4 throughout."""
    evidence = Evidence.load(run_directory)
    entries = evidence.ledger.entries[:, 0]
    entries["period_exponent"] = 2
    entries[["status", "reason"]][np.arange(len(entries)) % 4 > 0] = Status.SKIPPED, Reason.NOT_DUE
    fields["latency_seconds"] = latency_seconds
    cohorts = tuple(replace(cohort, **fields) for cohort in evidence.workload.cohorts)
    return dataclasses.replace(evidence, workload=replace(evidence.workload, cohorts=cohorts))


def list_shortfalls_of_first_member(evidence):
    return [shortfall for shortfall in Participation(evidence).find_shortfalls() if "member-000" in shortfall]


def test_only_a_distant_member_may_have_a_period(run_directory):
    assert list_shortfalls_of_first_member(load_with_period(run_directory, 0.05)) == []
    assert list_shortfalls_of_first_member(load_with_period(run_directory, 0.049)) == [
        "member_id=member-000 has period=4 at round_trip_seconds=0.049"
    ]


@pytest.mark.parametrize(
    ("fault_kind", "delay_seconds", "is_excused"),
    [("partition", 0.03, True), ("partition", 0.02, False), ("pause", 0.03, False)],
)
def test_only_the_measured_delay_of_a_proxy_excuses_a_period(
    run_directory, fault_kind, delay_seconds, is_excused
):
    evidence = load_with_period(run_directory, 0.0)
    operations = [
        replace(
            operation, scheduled_time=operation.scheduled_time and operation.invocation_time - delay_seconds
        )
        for operation in evidence.operations
    ]
    workload = replace(evidence.workload, faults=(Fault(kind=fault_kind, role="api"),))
    evidence = dataclasses.replace(evidence, workload=workload, operations=operations)

    assert (list_shortfalls_of_first_member(evidence) == []) == is_excused


def test_transfer_of_a_rounded_visit_excuses_no_period(run_directory):
    """In float32, this link would need over 50 ms."""
    evidence = load_with_period(run_directory, 0.01, upload_megabits_per_second=50)
    [shortfall] = list_shortfalls_of_first_member(evidence)
    assert "has period=4" in shortfall


@pytest.mark.parametrize("reason", [Reason.SLOW_NODES, Reason.LATE, Reason.UNRESPONSIVE, Reason.NODE_ERROR])
def test_skip_in_a_due_step_is_a_shortfall(run_directory, reason):
    evidence = load_with_period(run_directory, 0.2)
    evidence.ledger.entries[["status", "reason"]][::4, 0] = Status.SKIPPED, reason
    assert list_shortfalls_of_first_member(evidence) == [
        "member_id=member-000 took part in 0.0% of steps",
        "member_id=member-000 supplied 0.0% of its quota",
    ]


def test_missed_visit_costs_the_quota_of_its_whole_period(run_directory):
    evidence = load_with_period(run_directory, 0.2)
    entries = evidence.ledger.entries[:, 0]
    entries[["status", "reason", "period_exponent"]] = Status.APPLIED, Reason.NONE, 0
    # Only the timed interval counts, and the length of the warm-up before it varies.
    step = next(step for step in Participation(evidence).steps if step % 16 == 0)
    entries[["status", "reason", "period_exponent"]][step : step + 16] = Status.SKIPPED, Reason.NOT_DUE, 4
    entries["reason"][step] = Reason.LATE
    (shortfall,) = list_shortfalls_of_first_member(evidence)
    assert shortfall.endswith("of its quota")


@pytest.mark.parametrize(("age_seconds", "is_healthy"), [(0, False), (5.1, True)])
def test_member_is_healthy_five_seconds_after_its_admission(run_directory, age_seconds, is_healthy):
    evidence = Evidence.load(run_directory)
    step = Participation(evidence).counted_steps[-1]
    evidence.ledger.entries["status"][step, 0] = Status.SKIPPED
    admission_time = evidence.earliest_begin_times[step] - age_seconds
    times = {"invocation_time": admission_time, "response_time": admission_time}
    request = Request("admit", "operator", "member-000")
    evidence.operations.append(replace(evidence.operations[0], request=request, **times))
    assert (step not in Participation(evidence).counted_steps) == is_healthy


def test_rising_loss_is_a_shortfall(run_directory):
    evidence = Evidence.load(run_directory)
    evidence.ledger.validation_losses[-1] = 2.0
    assert "to 2.0000" in next(find_learning_shortfalls(evidence))
