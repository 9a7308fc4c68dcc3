"""The state that results from a prefix of the control log. Values are never mutated after construction."""

from collections import defaultdict
from collections.abc import Iterable, Sequence

from msgspec import UNSET, Struct, UnsetType
from msgspec.structs import replace

from guildhall.accounting.control import events
from guildhall.accounting.control.dataset_priority import Node as Node
from guildhall.accounting.control.dataset_priority import assign_priority, mark_copies, record_proof
from guildhall.accounting.control.member_keys import ProfileTerms, Purpose, SignedProfile, verify_successor
from guildhall.accounting.control.model_changes import (
    EarlierModel,
    can_carry_rules,
    has_new_outputs,
    require_same_cooperative,
)
from guildhall.accounting.control.pay_rules import PayRules, SettlementRule, apply_patch, create_patch
from guildhall.accounting.control.restores import RestoreState
from guildhall.accounting.entries import Reason
from guildhall.accounting.manifest import Manifest, RetentionPolicy, TrainingPolicy
from guildhall.accounting.pay.currencies import Currency, get_default_decimal_count, resolve_currency
from guildhall.accounting.profiles import (
    MIN_PROJECTED_SAMPLE_COUNT,
    ExcludeTask,
    MaxSkillLoss,
    Profile,
    Rule,
    Rules,
    SkillRule,
    compute_projection_key,
    describe_rules,
    get_skill_names,
    get_total_name,
    list_new_projections,
    list_projected_rules,
    list_relaxed_rules,
    list_summed_rules,
    list_total_rules,
    require_rule_count,
)
from guildhall.errors import (
    ConflictError,
    IntegrityError,
    InvalidInputError,
    NotFoundError,
    PermissionDeniedError,
)
from guildhall.formats.entries import MAX_TOTAL_RULE_COUNT

MAX_NODES_PER_MEMBER = 64
# Revoked nodes included, because entries refer to them and every snapshot stores them.
MAX_NODE_IDS_PER_MEMBER = 256
MAX_SKILLS_PER_MEMBER = 32
# Bounds the delay of a step that evaluates the profile. schedule.py bounds how often that occurs.
MAX_PROBE_SAMPLES_PER_PROFILE = 8192
# Filling a DatasetIndex takes about as long as this many lookups that list every member.
UNINDEXED_LOOKUP_COUNT = 5
# No token has this origin.
MIXED_ORIGIN = "mixed"


class Member(Struct, frozen=True, array_like=True):
    member_id: str
    # Position in admission order, never reused; entries refer to it.
    index: int
    is_enrolled: bool = True
    profile: Profile = Profile()
    nodes: dict[str, Node] = {}
    # The size that the operator has verified. Nodes report their own sample counts.
    max_sample_count: int | None = None
    # Both are set by a restore. The operator clears the first, and the member the second.
    # A model change sets the second if it cannot carry over the member's rules.
    needs_review: bool = False
    needs_confirmation: bool = False
    # The latest one, with the member's keys; None until it has keys. profile is at least as strict.
    signed_profile: SignedProfile | None = None
    # Without keys: the origin of the tokens that have made its rules, or MIXED_ORIGIN. Empty for UNSET.
    rule_origin: str = ""

    @property
    def withholding_reason(self) -> Reason | None:
        """If not None, a step must skip the member for this reason, without a visit, whatever its rules."""
        if self.needs_review:
            return Reason.UNREVIEWED
        return Reason.UNCONFIRMED if self.needs_confirmation else None

    @property
    def sample_count(self) -> int:
        """The size from which the member's quota is computed."""
        reported_count = self.reported_sample_count
        return min(reported_count, self.max_sample_count or reported_count)

    @property
    def reported_sample_count(self) -> int:
        return sum(node.sample_count for node in self.nodes.values() if node.certificate_serials)

    @property
    def mean_token_count(self) -> int:
        """The tokens per sample that its nodes report, rounded down. 0 if none reports any."""
        nodes = [node for node in self.nodes.values() if node.certificate_serials and node.mean_token_count]
        token_count = sum(node.sample_count * node.mean_token_count for node in nodes)
        return token_count // max(1, sum(node.sample_count for node in nodes))

    def get_node(self, node_id: str) -> Node:
        if node_id not in self.nodes:
            raise NotFoundError(f"member_id={self.member_id!r} has no node_id={node_id!r}")
        return self.nodes[node_id]


class ReplacedPayRules(Struct, frozen=True):
    """The rules of the months before end_month, as the arguments of apply_patch for their successor."""

    end_month: str
    # None if those months had no rules.
    patch: PayRules | None
    cleared_member_ids: tuple[str, ...]


class ControlState(Struct, frozen=True, kw_only=True):
    sequence: int
    manifest: Manifest
    policy: TrainingPolicy
    # The SHA-256 of the pool on which updates are scored, and of the samples that only report progress.
    validation_set: str
    held_out_set: str | None = None
    retention: RetentionPolicy = RetentionPolicy()
    is_paused: bool = False
    # The sequence of the last event that ends a pause on convergence. It advances only while the policy has
    # such pauses, so it is 0 in every state of a release before 0.3.0.
    resume_sequence: int = 0
    # None in a cooperative that version 0.1 created, until it adopts pay rules.
    pay_rules: PayRules | None = None
    scheduled_pay_rules: events.PayRulesScheduled | None = None
    # By the first month of each adoption that names one, in order; read it through get_settlement_rule.
    settlement_rules: dict[str, SettlementRule] = {}
    # In order, from event format version 6 on; read it through get_pay_rules.
    replaced_pay_rules: tuple[ReplacedPayRules, ...] = ()
    # None if a release before 0.3.0 created the ledger; read it through currency.
    currency_decimal_count: int | None = None
    # In index order, departed members included.
    members: dict[str, Member] = {}
    node_count: int = 0
    # By name, or by NAME@OWNER if another member had that name first. Read it through get_skill_key.
    skills: dict[str, events.SkillRegistered] = {}
    # The tokens that are neither revoked nor suspended, by SHA-256.
    tokens: dict[str, events.TokenIssued] = {}
    restore: RestoreState = RestoreState()
    # In order. manifest describes the versions from the end of the last one on.
    earlier_models: tuple[EarlierModel, ...] = ()
    # The model cannot evaluate their probes, so no rule may name them until their owners register them again.
    outdated_skills: tuple[str, ...] = ()

    @property
    def currency(self) -> Currency:
        return resolve_currency(self.manifest.currency, self.currency_decimal_count)

    @property
    def latest_pay_rules(self) -> PayRules | None:
        """Those that a change of the rules starts from."""
        return self.scheduled_pay_rules.rules if self.scheduled_pay_rules else self.pay_rules

    @property
    def first_model_version(self) -> int:
        """The first version that manifest describes."""
        return self.earlier_models[-1].end_version if self.earlier_models else 0

    @property
    def pause_reason(self) -> str | None:
        """Why no step should begin, whichever workers and agents are connected."""
        if self.is_paused:
            return "the operator has paused training"
        if self.restore.needs_reconciliation:
            # The open month may have been settled after the backup, and must then gain no step.
            return "the treasurer has not reconciled since the restore; see `guildhall restore reconcile`"
        enrolled_members = (member for member in self.members.values() if member.is_enrolled)
        if not all(member.withholding_reason for member in enrolled_members):
            return None
        if self.restore.step is not None:
            return "no member is reviewed and confirmed since the restore; see `guildhall restore status`"
        return "no member has confirmed its profile since the model change" if self.earlier_models else None

    def get_settlement_rule(self, month: str) -> SettlementRule:
        """The rule follows the calendar instead of the steps, because a paused month pins no adoption."""
        rules = self.settlement_rules
        if (schedule := self.scheduled_pay_rules) and schedule.rules.settlement_rule is not UNSET:
            rules = rules | {schedule.first_month: schedule.rules.settlement_rule}
        return next((rules[first] for first in reversed(rules) if first <= month), "monthly")

    def get_pay_rules(self, month: str) -> PayRules | None:
        """Return those in force in month by the calendar. No earlier release may have replaced them."""
        if (schedule := self.scheduled_pay_rules) and schedule.first_month <= month:
            return schedule.rules
        rules = self.pay_rules
        for replaced in reversed(self.replaced_pay_rules):
            if month < replaced.end_month:
                rules = replaced.patch and apply_patch(rules, replaced.patch, replaced.cleared_member_ids)
        return rules

    def find_earlier_model(self, model_version: int) -> EarlierModel | None:
        """Return the model of model_version, or None if that is the current one."""
        return next((model for model in self.earlier_models if model_version < model.end_version), None)

    def get_manifest(self, model_version: int) -> tuple[Manifest, int]:
        """Return the manifest of model_version, and the first version that it describes."""
        end_versions = (model.end_version for model in self.earlier_models)
        first_version = max((version for version in end_versions if version <= model_version), default=0)
        return (self.find_earlier_model(model_version) or self).manifest, first_version

    def get_skill_key(self, member_id: str | None, name: str) -> str:
        """Return the key in skills of what member_id calls name. That skill need not exist."""
        skill = self.skills.get(name)
        is_foreign = skill and member_id and skill.owner_id not in (None, member_id)
        return f"{name}@{member_id}" if is_foreign else name

    def resolve_rules(self, member: Member, rules: Rules | None = None) -> Rules:
        """Return rules, by default member's own, with each skill's key in place of its name."""
        return tuple(
            replace(rule, skill=key)
            if isinstance(rule, SkillRule)
            and (key := self.get_skill_key(member.member_id, rule.skill)) != rule.skill
            else rule
            for rule in (member.profile.rules if rules is None else rules)
        )

    def get_probes(self, member_id: str, rules: Sequence[Rule]) -> dict[str, str]:
        """Return the SHA-256 of the probe of each skill that rules name, by name."""
        names = sorted(get_skill_names(rules))
        return {name: self.skills[self.get_skill_key(member_id, name)].probe for name in names}

    def compute_projection_key(self, member: Member) -> bytes:
        rules = list_projected_rules(member.profile.rules)
        return compute_projection_key(rules, self.get_probes(member.member_id, rules)) if rules else b""

    def get_profile_terms(self, member: Member) -> ProfileTerms:
        return ProfileTerms(
            cooperative=self.manifest.name,
            member_id=member.member_id,
            version=member.profile.version,
            rules=member.profile.rules,
            probes=self.get_probes(member.member_id, member.profile.rules),
            model_digest=self.manifest.model_digest,
            first_model_version=self.first_model_version,
            restore_step=self.restore.step,
        )

    def list_enrolled_members(self) -> list[Member]:
        return [member for member in self.members.values() if member.is_enrolled]

    def get_member(self, member_id: str) -> Member:
        if member_id not in self.members:
            raise NotFoundError(f"member_id={member_id!r} does not exist")
        return self.members[member_id]

    def get_enrolled_member(self, member_id: str) -> Member:
        member = self.get_member(member_id)
        if not member.is_enrolled:
            raise ConflictError(f"member_id={member_id!r} has left the cooperative")
        return member


class DatasetIndex:
    """Finds the members that a node's report can concern, among consecutive states. It may list further ones.

    After a model change all nodes report at once, and reading every node for each report would be quadratic.
    """

    def __init__(self) -> None:
        self._member_ids_by_digest: defaultdict[str, list[str]] = defaultdict(list)
        self._copier_ids: set[str] = set()
        self._lookup_count = 0

    def add_member(self, member: Member) -> None:
        """Call this whenever a node's dataset_digest or original has changed."""
        for node in member.nodes.values():
            self._member_ids_by_digest[node.set_digest].append(member.member_id)
            if node.original:
                self._copier_ids.add(member.member_id)

    def list_holders(self, state: ControlState, set_digest: str) -> list[Member]:
        return self._select_members(state, self._member_ids_by_digest[set_digest])

    def list_copiers(self, state: ControlState) -> list[Member]:
        """Return the members with a node that has an original."""
        return self._select_members(state, self._copier_ids)

    def _select_members(self, state: ControlState, member_ids: Iterable[str]) -> list[Member]:
        self._lookup_count += 1
        if self._lookup_count > UNINDEXED_LOOKUP_COUNT:
            return [state.members[member_id] for member_id in dict.fromkeys(member_ids)]
        if self._lookup_count == UNINDEXED_LOOKUP_COUNT:
            for member in state.members.values():
                self.add_member(member)
        return list(state.members.values())


def apply_events(
    state: ControlState | None, log: Iterable[events.Event], datasets: DatasetIndex | None = None
) -> ControlState:
    """Return the state after log, which must continue state; None stands for the empty log.

    Raises the GuildhallError that explains why a change is invalid, so writers validate by applying.
    Consecutive calls may share datasets, if each continues the result of the last successful one.
    """
    initial, datasets = state, datasets or DatasetIndex()
    for event in log:
        if state is not None and state is initial:
            # _apply_change mutates these tables. A copy per event would make a long log quadratic.
            state = replace(state, members=dict(state.members), tokens=dict(state.tokens))
        expected_sequence = state.sequence + 1 if state else 1
        if event.sequence != expected_sequence:
            raise IntegrityError(f"event has sequence={event.sequence}; expected {expected_sequence}")
        if state is not None:
            is_resumed = _resumes_training(state, event.change)
            state = replace(_apply_change(state, event, datasets), sequence=event.sequence)
            if is_resumed and state.policy.pause_on_convergence:
                state = replace(state, resume_sequence=event.sequence)
        elif isinstance(first := event.change, events.CooperativeCreated):
            state = ControlState(
                sequence=1, manifest=first.manifest, policy=first.policy, validation_set=first.validation_set
            )
    if state is None:
        raise IntegrityError("the control log does not start with CooperativeCreated")
    if initial is not None and state is not initial and state.tokens == initial.tokens:
        # Replicas hold hundreds of consecutive states, which then share the table.
        return replace(state, tokens=initial.tokens)
    return state


def list_changed_members(previous: ControlState | None, state: ControlState) -> list[Member]:
    """Return the members of state that previous lacks, or has with other values."""
    members = previous.members if previous else {}
    return [new for key, new in state.members.items() if (old := members.get(key)) is not new and old != new]


def validate_rules(
    state: ControlState, member_id: str, rules: Sequence[Rule], accepted_rules: Sequence[Rule] = ()
) -> None:
    """Raise InvalidInputError unless rules fit the limits, and member_id may use each named skill and task.

    accepted_rules are valid even if a model change has outdated them, so that they block no addition.
    """
    require_rule_count(rules)
    new_rules = [rule for rule in rules if rule not in accepted_rules]
    total_skills = [rule.skill for rule in list_total_rules(rules)]
    if len(total_skills) > min(MAX_TOTAL_RULE_COUNT, len(set(total_skills))):
        raise InvalidInputError(
            f"the max_total_skill_gain rules have skills={total_skills}; "
            f"expected at most {MAX_TOTAL_RULE_COUNT} rules, each with a different skill"
        )
    total_names = list(map(get_total_name, list_summed_rules(rules)))
    if len(total_names) > min(MAX_TOTAL_RULE_COUNT, len(set(total_names))):
        raise InvalidInputError(
            f"the projected rules have skills={[rule.skill for rule in list_projected_rules(rules)]}; "
            f"expected different skills, and at most {MAX_TOTAL_RULE_COUNT} projected and "
            "max_total_skill_gain rules together"
        )
    task_names = [task.name for task in state.manifest.model.tasks]
    for rule in new_rules:
        if isinstance(rule, ExcludeTask) and rule.task not in task_names:
            raise InvalidInputError(f"task={rule.task!r} does not exist; the tasks are {task_names}")
        if not isinstance(rule, SkillRule):
            continue
        skill = state.skills.get(key := state.get_skill_key(member_id, rule.skill))
        if skill is None:
            raise InvalidInputError(f"skill={rule.skill!r} is not registered for member_id={member_id!r}")
        if key in state.outdated_skills:
            raise InvalidInputError(
                f"the probe of skill={rule.skill!r} is for an earlier model; "
                "its owner must run `guildhall skill register` again"
            )
        if list_projected_rules([rule]) and skill.sample_count < MIN_PROJECTED_SAMPLE_COUNT:
            raise InvalidInputError(
                f"the probe of skill={rule.skill!r} has sample_count={skill.sample_count}; a projected rule "
                f"needs at least {MIN_PROJECTED_SAMPLE_COUNT}, because it holds out a quarter of them"
            )
        if isinstance(rule, MaxSkillLoss) and skill.owner_id != member_id:
            raise InvalidInputError(
                f"max_skill_loss requires a probe supplied by member_id={member_id!r}; "
                f"skill={rule.skill!r} belongs to the operator"
            )
    keys = (state.get_skill_key(member_id, name) for name in get_skill_names(rules))
    sample_count = sum(state.skills[key].sample_count for key in keys)
    if sample_count > MAX_PROBE_SAMPLES_PER_PROFILE and get_skill_names(new_rules):
        raise InvalidInputError(
            f"the probes of the rules have sample_count={sample_count} in total; "
            f"the limit is {MAX_PROBE_SAMPLES_PER_PROFILE}"
        )


def _resumes_training(state: ControlState, change: events.Change) -> bool:
    """Return whether change, which follows state, can let a converged model improve again."""
    match change:
        case events.PauseChanged(is_paused=False) | events.ModelChanged() | events.PolicyChanged():
            return True
        case events.NodeDataChanged(sample_count=sample_count):
            return sample_count > 0
        case events.ProfileEdited(member_id, _, rules):
            return any(rule not in rules for rule in state.get_member(member_id).profile.rules)
        case events.MemberAdmitted(member_id):
            # A new member has no node yet, and resumes training when that reports its data.
            return member_id in state.members and state.members[member_id].sample_count > 0
    return False


def _apply_change(state: ControlState, event: events.Event, datasets: DatasetIndex) -> ControlState:
    if event.format_version < 5 and getattr(event.change, "signed_profile", UNSET) is not UNSET:
        raise IntegrityError(f"an event with format_version={event.format_version} has a signed profile")
    match change := event.change:
        case events.CooperativeCreated():
            raise ConflictError(f"cooperative name={state.manifest.name!r} already exists")
        case events.ModelChanged():
            return _change_model(state, change, event)
        case events.MemberAdmitted(member_id):
            return _admit_member(state, member_id, event.format_version)
        case events.MemberRemoved(member_id):
            return _replace_member(state, replace(state.get_enrolled_member(member_id), is_enrolled=False))
        case events.SampleLimitChanged(member_id, limit):
            return _replace_member(state, replace(state.get_member(member_id), max_sample_count=limit))
        case events.NodeEnrolled():
            return _enroll_node(state, change, event.format_version)
        case events.NodeDataChanged():
            return _change_node_data(state, change, event, datasets)
        case events.ProfileEdited():
            return _edit_profile(state, change, event.effective_step)
        case events.MemberKeysChanged():
            return _change_keys(state, change)
        case events.SkillRegistered():
            return _register_skill(state, change)
        case events.ValidationSetReplaced(validation_set):
            return replace(state, validation_set=validation_set)
        case events.HeldOutSetReplaced(held_out_set):
            return replace(state, held_out_set=held_out_set)
        case events.PolicyChanged(policy):
            return replace(state, policy=policy)
        case events.PayRulesScheduled(rules, first_month, cleared_member_ids):
            if cleared_member_ids is not UNSET:
                rules = apply_patch(state.latest_pay_rules, rules, cleared_member_ids)
                change = events.PayRulesScheduled(rules, first_month)
            return replace(state, scheduled_pay_rules=change)
        case events.PayRulesAdopted(first_month):
            return _adopt_pay_rules(state, first_month, event.format_version)
        case events.CurrencyDecimalsRecorded(decimal_count):
            currency = state.currency
            # A new ledger's count can differ from that of an older ledger which recorded none.
            is_default = decimal_count == get_default_decimal_count(currency.code)
            is_initial = is_default and state.currency_decimal_count is None
            if not is_initial and currency.decimal_count not in (None, decimal_count):
                raise ConflictError(
                    f"currency={currency.code} has decimal_count={currency.decimal_count} permanently; "
                    f"received {decimal_count=}"
                )
            return replace(state, currency_decimal_count=decimal_count)
        case events.RetentionChanged(retention):
            return replace(state, retention=retention)
        case events.PauseChanged(is_paused):
            return replace(state, is_paused=is_paused)
        case events.TokenIssued():
            if (change.member_id is not None) != (change.role in ("member", "enrollment")):
                raise InvalidInputError(f"role={change.role!r} does not allow member_id={change.member_id!r}")
            if change.member_id is not None:
                state.get_member(change.member_id)
            state.tokens[change.token_sha256] = change
            return state
        case events.TokenRevoked(token_sha256):
            return _remove_token(state, token_sha256)
        case events.LedgerRestored():
            return _suspend_after_restore(state, event.effective_step)
        case events.TokenReinstated(token_sha256):
            if token_sha256 not in state.restore.suspended_tokens:
                raise ConflictError(f"token_sha256={token_sha256} is not suspended")
            state.tokens[token_sha256] = state.restore.suspended_tokens[token_sha256]
            return replace(state, restore=state.restore.remove_token(token_sha256))
        case events.MemberReinstated(member_id):
            if not state.get_member(member_id).needs_review:
                raise ConflictError(f"member_id={member_id!r} needs no review")
            return _replace_member(state, replace(state.members[member_id], needs_review=False))
        case events.ProfileConfirmed():
            return _confirm_profile(state, change)
        case events.TreasuryReconciled():
            return replace(state, restore=replace(state.restore, needs_reconciliation=False))


def _adopt_pay_rules(state: ControlState, first_month: str, format_version: int) -> ControlState:
    if (schedule := state.scheduled_pay_rules) is None or schedule.first_month != first_month:
        raise ConflictError(f"no pay rules are scheduled for first_month={first_month}")
    rules = schedule.rules
    if rules.settlement_rule is not UNSET:
        state = replace(state, settlement_rules=state.settlement_rules | {first_month: rules.settlement_rule})
    elif state.pay_rules:
        rules = rules.fill_settlement_rule(state.pay_rules.settlement_rule)
    if format_version >= 6 and first_month > state.manifest.first_month:
        patch = create_patch(rules, state.pay_rules) if state.pay_rules else (None, ())
        replaced = (*state.replaced_pay_rules, ReplacedPayRules(first_month, *patch))
        state = replace(state, replaced_pay_rules=replaced)
    return replace(state, pay_rules=rules, scheduled_pay_rules=None)


def _change_model(state: ControlState, change: events.ModelChanged, event: events.Event) -> ControlState:
    require_same_cooperative(state.manifest, change.manifest)
    probes = {name: skill.probe for name, skill in state.skills.items() if name not in state.outdated_skills}
    if unknown_names := change.probes.keys() - probes.keys():
        raise InvalidInputError(f"skills={sorted(unknown_names)} have no probe to carry over")
    carried_skills = {name: replace(state.skills[name], probe=probe) for name, probe in change.probes.items()}
    outdated_skills = state.skills.keys() - carried_skills.keys()
    # A restored ledger cannot tell a new task from one that it has lost, with the rules that named it.
    may_lack_rules = (
        event.format_version >= 4
        and state.restore.step is not None
        and has_new_outputs(state.manifest.model, change.manifest.model)
    )
    for member in list(state.members.values()):
        rules = member.profile.rules
        # The operator supplies the new probes and tasks, so only a signature can extend signed rules to them.
        needs_signature = bool(member.signed_profile and rules)
        outdated_names = {
            name
            for name in get_skill_names(rules)
            if state.get_skill_key(member.member_id, name) in outdated_skills
        }
        is_carried = can_carry_rules(rules, state.manifest, change, outdated_names, event.format_version)
        if may_lack_rules or needs_signature or not is_carried:
            _replace_member(state, replace(member, needs_confirmation=True))
    earlier_model = EarlierModel(manifest=state.manifest, end_version=event.effective_step + 1, probes=probes)
    return replace(
        state,
        manifest=change.manifest,
        validation_set=change.validation_set,
        held_out_set=change.held_out_set,
        skills=state.skills | carried_skills,
        outdated_skills=tuple(sorted(outdated_skills)),
        earlier_models=(*state.earlier_models, earlier_model),
    )


def _change_node_data(
    state: ControlState, change: events.NodeDataChanged, event: events.Event, datasets: DatasetIndex
) -> ControlState:
    previous = state.get_member(change.member_id).get_node(change.node_id)
    node = replace(
        previous,
        sample_count=change.sample_count,
        dataset_digest=change.dataset_digest,
        mean_token_count=change.mean_token_count,
    )
    if state.pay_rules and node.dataset_digest != previous.dataset_digest:
        if event.format_version < 4:
            node = replace(node, digest_sequence=event.sequence)
        else:
            own_nodes = state.members[change.member_id].nodes.values()
            if previous.sample_count:
                _record_copies(state, previous, datasets)
            node = replace(
                node,
                report_sequence=event.sequence,
                model_index=len(state.earlier_models),
                original=state.members[change.member_id].nodes[node.node_id].original,
            )
            # Nobody has copied a node before its first report, of which a new cooperative has thousands.
            copiers = datasets.list_copiers(state) if previous.dataset_digest else ()
            nodes = (each for member in copiers for each in member.nodes.values())
            node = assign_priority(previous, node, change.source_digest, own_nodes, nodes)
    if change.source_digest:
        node = replace(node, source_digest=change.source_digest, source_sequence=node.digest_sequence)
    if state.pay_rules and event.format_version >= 6:
        node = record_proof(previous, node, event.sequence, state.members[change.member_id].nodes.values())
    state = _replace_node(state, state.members[change.member_id], node)
    datasets.add_member(state.members[change.member_id])
    return state


def _record_copies(state: ControlState, node: Node, datasets: DatasetIndex) -> None:
    holders = datasets.list_holders(state, node.set_digest)
    nodes = (each for member in holders for each in member.nodes.values())
    copies = {each.index: each for each in mark_copies(node, nodes)}
    for member in holders if copies else ():
        if any(each.index in copies for each in member.nodes.values()):
            own_nodes = {node_id: copies.get(each.index, each) for node_id, each in member.nodes.items()}
            _replace_member(state, replace(member, nodes=own_nodes))
            datasets.add_member(state.members[member.member_id])


def _admit_member(state: ControlState, member_id: str, format_version: int) -> ControlState:
    # A restored ledger cannot tell a new member from one whose admission and profile it has lost.
    is_restored = state.restore.step is not None
    new_member = Member(member_id, len(state.members), is_enrolled=False, needs_confirmation=is_restored)
    member = state.members.get(member_id, new_member)
    if member.is_enrolled:
        raise ConflictError(f"member_id={member_id!r} is already enrolled")
    # A restore may have lost the revocation of a returning member's nodes.
    needs_review = member.needs_review and format_version >= 4
    return _replace_member(state, replace(member, is_enrolled=True, needs_review=needs_review))


def _suspend_after_restore(state: ControlState, step: int) -> ControlState:
    members = {
        member_id: replace(member, needs_review=True, needs_confirmation=True)
        for member_id, member in state.members.items()
    }
    # Nobody can check whether an enrollment token was used after the backup, so those are revoked.
    tokens = {sha256: token for sha256, token in state.tokens.items() if token.role != "enrollment"}
    restore = RestoreState(
        step=step, suspended_tokens=state.restore.suspended_tokens | tokens, needs_reconciliation=True
    )
    return replace(state, members=members, tokens={}, restore=restore)


def _edit_profile(state: ControlState, change: events.ProfileEdited, effective_step: int) -> ControlState:
    member = state.get_member(change.member_id)
    # A departed member may still add a rule, which a readmission then honors.
    if all(rule in member.profile.rules for rule in change.rules):
        state.get_enrolled_member(change.member_id)
    if change.version != member.profile.version + 1:
        raise ConflictError(
            f"base_version={change.version - 1} is not the current version={member.profile.version}"
        )
    relaxed_rules = list_relaxed_rules(member.profile.rules, change.rules)
    validate_rules(state, member.member_id, change.rules, () if relaxed_rules else member.profile.rules)
    if relaxed_rules and member.signed_profile and change.signed_profile is UNSET:
        is_projection = relaxed_rules == list_new_projections(member.profile.rules, change.rules)
        action = "switching on the projection of" if is_projection else "removing or relaxing"
        raise PermissionDeniedError(
            f"{action} {describe_rules(relaxed_rules)} needs the signing key of "
            f"member_id={member.member_id!r}; use `guildhall profile apply`. Adding rules beside the "
            "existing ones needs no key, unless they are projected; an edit with adds_only=true does that"
        )
    origin = change.token_origin or ""
    if member.profile.rules and origin != member.rule_origin and not member.signed_profile:
        origin = MIXED_ORIGIN
    member = replace(
        member, profile=Profile(change.version, change.rules, effective_step), rule_origin=origin
    )
    return _replace_member(state, _accept_signature(state, member, change.signed_profile, "edit"))


def _change_keys(state: ControlState, change: events.MemberKeysChanged) -> ControlState:
    member = state.get_member(change.member_id)
    recovery_key = change.signed_profile.certificate.recovery_key
    if member.signed_profile and member.signed_profile.certificate.recovery_key != recovery_key:
        # Anyone with a token can claim that the keys are lost, so no enrolled node may follow the new ones.
        nodes = {node_id: replace(node, certificate_serials=()) for node_id, node in member.nodes.items()}
        member = replace(member, nodes=nodes, signed_profile=None)
    return _replace_member(state, _accept_signature(state, member, change.signed_profile, "keys"))


def _accept_signature(
    state: ControlState, member: Member, signed_profile: SignedProfile | UnsetType, purpose: Purpose
) -> Member:
    """member already has the profile that signed_profile must state."""
    if signed_profile is UNSET:
        return member
    verify_successor(member.signed_profile, signed_profile, purpose, state.get_profile_terms(member))
    return replace(member, signed_profile=signed_profile)


def _confirm_profile(state: ControlState, change: events.ProfileConfirmed) -> ControlState:
    member = state.get_enrolled_member(change.member_id)
    if change.version != member.profile.version:
        raise ConflictError(f"version={change.version} is not the current version={member.profile.version}")
    # After a model change, the rules can name an outdated skill or a removed task.
    validate_rules(state, member.member_id, member.profile.rules)
    if member.signed_profile and change.signed_profile is UNSET:
        raise PermissionDeniedError(
            f"a confirmation needs the signing key of member_id={member.member_id!r}; "
            "use `guildhall profile confirm`"
        )
    member = _accept_signature(state, member, change.signed_profile, "confirmation")
    return _replace_member(state, replace(member, needs_confirmation=False))


def _replace_member(state: ControlState, member: Member) -> ControlState:
    state.members[member.member_id] = member
    return state


def _replace_node(state: ControlState, member: Member, node: Node) -> ControlState:
    return _replace_member(state, replace(member, nodes=member.nodes | {node.node_id: node}))


def _remove_token(state: ControlState, token_sha256: str) -> ControlState:
    if token_sha256 in state.restore.suspended_tokens:
        return replace(state, restore=state.restore.remove_token(token_sha256))
    removed = state.tokens.pop(token_sha256, None)
    if removed is None:
        raise NotFoundError(f"token_sha256={token_sha256} does not exist or is revoked")
    if removed.role == "operator" and all(token.role != "operator" for token in state.tokens.values()):
        raise ConflictError(f"token_sha256={token_sha256} is the last operator token; issue another first")
    return state


def _enroll_node(state: ControlState, change: events.NodeEnrolled, format_version: int) -> ControlState:
    member = state.get_member(change.member_id)
    # The nodes of a departed member can still be revoked, because a readmission would use them at once.
    if change.certificate_serials or change.node_id not in member.nodes:
        state.get_enrolled_member(change.member_id)
    if change.consumed_token_sha256 is not None:
        token = state.tokens.get(change.consumed_token_sha256)
        if token is None or (token.role, token.member_id) != ("enrollment", member.member_id):
            raise PermissionDeniedError(f"no unused enrollment token matches member_id={member.member_id!r}")
        state = _remove_token(state, token.token_sha256)
    active_ids = [node.node_id for node in member.nodes.values() if node.certificate_serials]
    if change.certificate_serials and len({change.node_id, *active_ids}) > MAX_NODES_PER_MEMBER:
        raise InvalidInputError(f"member_id={member.member_id!r} has {MAX_NODES_PER_MEMBER} nodes, the limit")
    if node := member.nodes.get(change.node_id):
        # A renewal lists the current serial before the new one, and must not undo a concurrent revocation.
        if not set(change.certificate_serials[:-1]) <= set(node.certificate_serials):
            raise ConflictError(f"the certificate of node_id={node.node_id!r} was revoked or replaced")
        if state.restore.step is not None and len(change.certificate_serials) == 1 and format_version >= 4:
            indexes = tuple(sorted({*state.restore.enrolled_node_indexes, node.index}))
            state = replace(state, restore=replace(state.restore, enrolled_node_indexes=indexes))
        return _replace_node(state, member, replace(node, certificate_serials=change.certificate_serials))
    if len(member.nodes) >= MAX_NODE_IDS_PER_MEMBER:
        raise InvalidInputError(
            f"member_id={member.member_id!r} has used {MAX_NODE_IDS_PER_MEMBER} node IDs, the limit; "
            "enroll with the node_id of a revoked node"
        )
    node = Node(change.node_id, state.node_count, change.certificate_serials)
    return _replace_node(replace(state, node_count=state.node_count + 1), member, node)


def _register_skill(state: ControlState, skill: events.SkillRegistered) -> ControlState:
    key = state.get_skill_key(skill.owner_id, skill.name)
    if key in state.outdated_skills and state.skills[key].owner_id == skill.owner_id:
        outdated_skills = tuple(name for name in state.outdated_skills if name != key)
        return replace(state, skills=state.skills | {key: skill}, outdated_skills=outdated_skills)
    if key in state.skills:
        raise ConflictError(f"skill={skill.name!r} already exists, and skills are immutable")
    if skill.owner_id is not None:
        state.get_enrolled_member(skill.owner_id)
        if sum(other.owner_id == skill.owner_id for other in state.skills.values()) >= MAX_SKILLS_PER_MEMBER:
            raise InvalidInputError(
                f"member_id={skill.owner_id!r} has {MAX_SKILLS_PER_MEMBER} skills, the limit"
            )
    return replace(state, skills=state.skills | {key: skill})
