"""The synchronous Python client of the HTTP API."""

import functools
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Literal, Self, TypeVar
from urllib.parse import quote

import httpx
import msgspec

from guildhall import schemas
from guildhall.accounting.control.adjustments import Adjustment
from guildhall.accounting.control.events import TokenRole
from guildhall.accounting.control.member_keys import SignedProfile
from guildhall.accounting.control.months import Month, parse_month
from guildhall.accounting.control.pay_rules import PayRules, split_change
from guildhall.accounting.control.tokens import DEFAULT_VALIDITY_DAYS
from guildhall.accounting.manifest import RetentionPolicy, TrainingPolicy
from guildhall.accounting.pay.currencies import Currency
from guildhall.accounting.pay.pool_sensitivity import PoolSensitivity
from guildhall.accounting.pay.settlement import Payment, Payout, Settlement
from guildhall.accounting.profiles import Profile, Rule
from guildhall.client import partial_edits, signing
from guildhall.client.key_files import list_key_directories
from guildhall.data.examples import Example
from guildhall.errors import GuildhallError, PermissionDeniedError, UnavailableError
from guildhall.proofs.checkpoints import AuditedCheckpoint, CheckpointBody, Proof, SignedCheckpoint
from guildhall.proofs.signatures import Signature
from guildhall.schemas.operations import TICKET_HEADER, UPLOAD_SECONDS_PER_BYTE, get_traits
from guildhall.schemas.pay_schemas import AdjustmentRequest, Breakdown, Explanation, PayRulesInfo, Standing
from guildhall.schemas.probe_files import ProbeExamples, ProbeFile, ProbeFormat
from guildhall.schemas.problems import AuthenticationError, SupersededError
from guildhall.schemas.quality import Quality
from guildhall.schemas.trials import DEFAULT_UPDATE_COUNT, TrialReport, TrialRequest
from guildhall.schemas.webhooks import DEFAULT_NODE_TIMEOUT_SECONDS, WebhookInfo, WebhookRequest
from guildhall.system.durable_files import replace_file_atomically
from guildhall.transport.http import FailoverSession, QueryValue

T = TypeVar("T")

# Each exceeds the server's own deadline, so only a paused or unreachable server causes a timeout.
REQUEST_TIMEOUT_SECONDS = 5.0
BULK_TIMEOUT_SECONDS = 65.0
# A write takes another ticket only because a concurrent write to its subject has succeeded.
MAX_TICKET_COUNT = 64
REVIEW_BATCH_SIZE = schemas.MAX_REVIEW_SIZE // 2


class Client:
    """Thread-safe, and a context manager. Methods raise the guildhall.errors type of the HTTP status.

    After 429, 503 or a network error a request moves to the next of api_urls, for up to retry_seconds.
    A member's signing key is read from key_directories, by default those of list_key_directories.
    """

    def __init__(
        self,
        api_urls: str | Sequence[str],
        token: str,
        ca_file: Path | str,
        *,
        retry_seconds: float = 10.0,
        key_directories: Sequence[Path] = (),
    ) -> None:
        self.api_urls = (api_urls,) if isinstance(api_urls, str) else tuple(api_urls)
        self.ca_file = Path(ca_file)
        self.key_directories = tuple(key_directories) or list_key_directories()
        # By member_id: the current profile that get_profile last returned.
        self._shown_profiles: dict[str, Profile] = {}
        self._session = FailoverSession(self.api_urls, token.strip(), ca_file, retry_seconds)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._session.close()

    # Cluster

    def get_status(self) -> schemas.ClusterStatus:
        return self._call("GET", "/status", schemas.ClusterStatus)

    def get_health(self) -> schemas.ClusterHealth:
        return self._call("GET", "/health", schemas.ClusterHealth)

    def list_certificates(self) -> list[schemas.CertificateExpiry]:
        return self._call("GET", "/certificates", list[schemas.CertificateExpiry])

    def get_cooperative(self) -> schemas.Cooperative:
        return self._call("GET", "/cooperative", schemas.Cooperative)

    def create_ticket(self) -> schemas.WriteTicket:
        """The methods whose writes need a ticket call this themselves."""
        return self._call("POST", "/tickets", schemas.WriteTicket)

    def set_paused(self, is_paused: bool) -> schemas.PauseState:
        return self._call("PUT", "/training/pause", schemas.PauseState, schemas.PauseState(is_paused))

    def set_policy(self, policy: TrainingPolicy, base_version: str | None = None) -> TrainingPolicy:
        """Raises ConflictError if base_version is no longer the cooperative's policy_version."""
        return self._call("PUT", "/training/policy", TrainingPolicy, policy, base_version=base_version)

    def set_retention(self, retention: RetentionPolicy, base_version: str | None = None) -> RetentionPolicy:
        """Raises ConflictError if base_version is no longer the cooperative's retention_version."""
        return self._call("PUT", "/training/retention", RetentionPolicy, retention, base_version=base_version)

    # Models and steps

    def get_latest_model(self) -> schemas.ModelVersion:
        return self._call("GET", "/models/latest", schemas.ModelVersion)

    def get_best_model(self) -> schemas.ModelVersion:
        return self._call("GET", "/models/best", schemas.ModelVersion)

    def get_model(self, version: int) -> schemas.ModelVersion:
        return self._call("GET", f"/models/{version}", schemas.ModelVersion)

    def get_model_manifest(self, version: int) -> schemas.ModelManifest:
        return self._call("GET", f"/models/{version}/manifest", schemas.ModelManifest)

    def download_weights(self, version: int | None = None) -> bytes:
        """Return a safetensors file, by default of the best version.

        Raises ExpiredError if the retention policy removed it.
        """
        if version is None:
            version = self.get_best_model().version
        return self._download(f"/models/{version}/weights")

    def download_optimizer_state(self, version: int) -> bytes:
        """Return the input of accounting.weights.decode_checkpoint. A member receives no cursors."""
        return self._download(f"/models/{version}/optimizer-state")

    def get_history(self, point_count: int | None = None) -> schemas.History:
        return self._call("GET", "/history", schemas.History, point_count=point_count)

    def get_quality(self, point_count: int | None = None) -> Quality:
        return self._call("GET", "/quality", Quality, point_count=point_count)

    def get_step(self, step: int) -> schemas.Step:
        return self._call("GET", f"/steps/{step}", schemas.Step)

    def get_step_inputs(self, member_id: str, step: int) -> schemas.StepInputs:
        path = f"{_get_member_path(member_id)}/steps/{step}/inputs"
        return self._call("GET", path, schemas.StepInputs)

    def get_held_out_gains(self, member_id: str) -> schemas.HeldOutGains:
        return self._call("GET", f"{_get_member_path(member_id)}/held-out-gains", schemas.HeldOutGains)

    def download_export(
        self,
        path: Path,
        weights_from: int | None = 0,
        include_assets: bool = False,
        start_step: int | None = None,
    ) -> None:
        """Write the ledger to path, with the retained models from version weights_from on (None: no model).

        Only its owner can read the file, which replaces an existing one after the download is complete.
        With start_step, it only continues an export that ends at that model version.
        """

        def save_response(response: httpx.Response) -> None:
            with replace_file_atomically(path) as file:
                file.writelines(response.iter_bytes())

        query: dict[str, QueryValue] = {
            "include_weights": weights_from is not None,
            "weights_from": weights_from,
            "include_assets": include_assets,
            "start_step": start_step,
        }
        self._send_request("GET", "/export", save_response, query)

    # Credit

    def get_balance(
        self, member_id: str, model_version: int | None = None, include_samples: bool = False
    ) -> schemas.Balance:
        path = f"{_get_member_path(member_id)}/balance"
        return self._call(
            "GET", path, schemas.Balance, model_version=model_version, include_samples=include_samples or None
        )

    def get_balances(
        self, model_version: int | None = None, include_samples: bool = False
    ) -> schemas.BalanceTable:
        return self._call(
            "GET",
            "/balances",
            schemas.BalanceTable,
            model_version=model_version,
            include_samples=include_samples or None,
        )

    def get_entries(self, member_id: str, start_step: int = 0, limit: int | None = None) -> schemas.EntryPage:
        path = f"{_get_member_path(member_id)}/entries"
        return self._call("GET", path, schemas.EntryPage, start_step=start_step, limit=limit)

    def iterate_entries(
        self, member_id: str, start_step: int = 0, end_step: int | None = None
    ) -> Iterator[schemas.Entry]:
        """Yield the member's entries in [start_step, end_step). end_step defaults to the current version."""
        end_step = self.get_status().model_version if end_step is None else end_step
        next_step: int | None = start_step
        while next_step is not None and next_step < end_step:
            page = self.get_entries(member_id, next_step, min(end_step - next_step, schemas.MAX_PAGE_SIZE))
            yield from (entry for entry in page.entries if entry.step < end_step)
            next_step = page.next_step

    # Profiles, skills and the validation set

    def get_profile(self, member_id: str, version: int | None = None) -> Profile:
        profile = self._call("GET", f"{_get_member_path(member_id)}/profile", Profile, version=version)
        if version is None:
            self._shown_profiles[member_id] = profile
        return profile

    def edit_profile(
        self,
        member_id: str,
        base_version: int,
        rules: Sequence[Rule],
        uses_ticket: bool = False,
        allows_signing: bool = True,
    ) -> schemas.ProfileReceipt:
        """Create version base_version + 1. Raises ConflictError if it exists with other rules.

        With uses_ticket, a later edit with a ticket supersedes this one even if it only repeats a version.
        Only a relaxation is signed, because a signature lets nodes drop every rule that is not in rules.

        If a key, a limit or a skill prevents the whole edit, its new rules that need no key are added to the
        current ones. That raises PartialEditError, or only logs a warning if rules has deny_all and no rule
        was omitted.
        """
        body = schemas.ProfileEdit(base_version, tuple(rules))
        path = f"{_get_member_path(member_id)}/profile"

        def send_edit(edit: schemas.ProfileEdit) -> schemas.ProfileReceipt:
            return self._call("PUT", path, schemas.ProfileReceipt, edit, uses_ticket)

        def send_whole_edit() -> schemas.ProfileReceipt:
            shown_profile = self._shown_profiles.get(member_id)
            try:
                return send_edit(body)
            except PermissionDeniedError as error:
                if isinstance(error, AuthenticationError) or not allows_signing:
                    raise
                context = self.get_signing_context(member_id)
                if not context.signed_profile:
                    raise
            # After another edit, the service answers as for any old base_version.
            if context.terms.version != base_version:
                return send_edit(body)
            return send_edit(signing.authorize_edit(self.key_directories, context, body, shown_profile))

        try:
            return send_whole_edit()
        except (UnavailableError, SupersededError):
            raise
        except Exception as refusal:  # A damaged key file can raise any error.
            return partial_edits.save_additions(send_edit, body, refusal)

    def start_trial(
        self, member_id: str, rules: Sequence[Rule], update_count: int = DEFAULT_UPDATE_COUNT
    ) -> TrialReport:
        """Measure a whole draft profile on the member's next applied updates. This vetoes nothing."""
        body = TrialRequest(tuple(rules), update_count)
        return self._call("PUT", f"{_get_member_path(member_id)}/trial", TrialReport, body)

    def get_trial(self, member_id: str, revenue_cents: int | None = None) -> TrialReport:
        """revenue_cents defaults to that of the latest settled month."""
        return self._call(
            "GET", f"{_get_member_path(member_id)}/trial", TrialReport, revenue_cents=revenue_cents
        )

    def stop_trial(self, member_id: str) -> TrialReport:
        return self._call("DELETE", f"{_get_member_path(member_id)}/trial", TrialReport)

    def get_signing_context(self, member_id: str) -> schemas.SigningContext:
        return self._call("GET", f"{_get_member_path(member_id)}/signing-context", schemas.SigningContext)

    def register_keys(
        self, member_id: str, signed_profile: SignedProfile, lost_recovery_key: str | None = None
    ) -> schemas.SigningContext:
        """guildhall.member.keys creates the keys and calls this."""
        body = schemas.KeyRegistration(signed_profile, lost_recovery_key)
        return self._call("PUT", f"{_get_member_path(member_id)}/keys", schemas.SigningContext, body)

    def list_skills(self) -> list[schemas.Skill]:
        return self._call("GET", "/skills", list[schemas.Skill])

    def register_skill(
        self,
        name: str,
        examples: Sequence[Example],
        allow_small_probe: bool = False,
        has_own_labels: bool = False,
    ) -> schemas.Skill:
        """With has_own_labels, the model needs no task for the skill, and examples may have any labels."""
        body = schemas.SkillRequest(list(examples), allow_small_probe, has_own_labels)
        return self._call("PUT", _get_skill_path(name), schemas.Skill, body)

    def get_probe_format(self, has_own_labels: bool = False) -> ProbeFormat:
        return self._call("GET", "/probe-format", ProbeFormat, has_own_labels=has_own_labels)

    def parse_probe(self, file: ProbeFile) -> ProbeExamples:
        """Uploads all of file. data.probes.read_probe parses a file on this machine instead."""
        return self._call("POST", "/probe-examples", ProbeExamples, file)

    def download_probe(
        self, name: str, model_version: int | None = None, member_id: str | None = None
    ) -> bytes:
        """Return the input of data.batch.decode_batch."""
        return self._download(
            f"{_get_skill_path(name)}/probe", model_version=model_version, member_id=member_id
        )

    def replace_validation_set(self, examples: Sequence[Example]) -> schemas.ValidationSet:
        body = schemas.ValidationSetRequest(list(examples))
        return self._call("PUT", "/validation-set", schemas.ValidationSet, body)

    def download_validation_set(self) -> bytes:
        """Return the input of data.batch.decode_batch."""
        return self._download("/validation-set")

    def replace_held_out_set(self, examples: Sequence[Example]) -> schemas.ValidationSet:
        body = schemas.ValidationSetRequest(list(examples))
        return self._call("PUT", "/held-out-set", schemas.ValidationSet, body)

    def download_held_out_set(self) -> bytes:
        return self._download("/held-out-set")

    def get_pool_sensitivity(self, step_count: int = 1000) -> PoolSensitivity:
        path = "/validation-set/sensitivity"
        return self._call("GET", path, PoolSensitivity, step_count=step_count)

    # Pay rules

    def get_pay_rules(self) -> PayRulesInfo:
        return self._call("GET", "/pay-rules", PayRulesInfo)

    def schedule_pay_rules(self, rules: PayRules, base_version: str | None = None) -> PayRulesInfo:
        """Adopt rules when the next month opens. Raises ConflictError if base_version is outdated.

        A change of many members' lengths or tasks takes several requests, so an error can leave a part of it.
        """
        if rules.mean_token_counts or rules.member_tasks:
            info = self.get_pay_rules()
            for part in split_change(info.scheduled or info.current, rules)[:-1]:
                info = self._call("PUT", "/pay-rules", PayRulesInfo, part, base_version=base_version)
                base_version = base_version and info.version
        return self._call("PUT", "/pay-rules", PayRulesInfo, rules, base_version=base_version)

    def list_standings(self) -> list[Standing]:
        return self._call("GET", "/standings", list[Standing])

    def explain_earnings(self, member_id: str) -> Explanation:
        path = f"{_get_member_path(member_id)}/explanation"
        return self._call("GET", path, Explanation)

    def get_breakdown(self, month: str, member_id: str, revenue_cents: int | None = None) -> Breakdown:
        """revenue_cents defaults to that of the month's settlement, or else of the latest settled month."""
        path = f"{_get_month_path(month)}/breakdowns/{quote(member_id, safe='')}"
        return self._call("GET", path, Breakdown, revenue_cents=revenue_cents)

    # Members, nodes and tokens

    def list_members(self) -> list[schemas.MemberInfo]:
        return self._call("GET", "/members", list[schemas.MemberInfo])

    def get_member(self, member_id: str) -> schemas.MemberInfo:
        return self._call("GET", _get_member_path(member_id), schemas.MemberInfo)

    def admit_member(self, member_id: str) -> schemas.MemberInfo:
        return self._call("PUT", _get_member_path(member_id), schemas.MemberInfo)

    def remove_member(self, member_id: str) -> schemas.MemberInfo:
        return self._call("DELETE", _get_member_path(member_id), schemas.MemberInfo)

    def set_sample_limit(self, member_id: str, max_sample_count: int | None) -> schemas.MemberInfo:
        body = schemas.SampleLimitRequest(max_sample_count)
        return self._call("PUT", f"{_get_member_path(member_id)}/sample-limit", schemas.MemberInfo, body)

    def set_webhook(
        self,
        member_id: str,
        url: str,
        secret: str,
        allow_private_address: bool = False,
        node_timeout_seconds: int = DEFAULT_NODE_TIMEOUT_SECONDS,
    ) -> WebhookInfo:
        """guildhall.client.webhooks creates a secret, and verifies the requests that url receives."""
        body = WebhookRequest(
            url=url,
            secret=secret,
            allow_private_address=allow_private_address,
            node_timeout_seconds=node_timeout_seconds,
        )
        return self._call("PUT", f"{_get_member_path(member_id)}/webhook", WebhookInfo, body)

    def get_webhook(self, member_id: str) -> WebhookInfo:
        return self._call("GET", f"{_get_member_path(member_id)}/webhook", WebhookInfo)

    def remove_webhook(self, member_id: str) -> None:
        self._send_request("DELETE", f"{_get_member_path(member_id)}/webhook", httpx.Response.read, {})

    def enroll_node(
        self, member_id: str, node_id: str, csr_pem: str, replace_existing: bool = False
    ) -> schemas.NodeCertificate:
        """Consume the enrollment token. After UnavailableError, use a new one and replace_existing."""
        path = f"{_get_node_path(member_id, node_id)}/enrollment"
        body = schemas.EnrollmentRequest(csr_pem, replace_existing)
        return self._call("POST", path, schemas.NodeCertificate, body)

    def renew_certificate(
        self, member_id: str, node_id: str, csr_pem: str, current_serial: str
    ) -> schemas.NodeCertificate:
        path = f"{_get_node_path(member_id, node_id)}/certificates"
        return self._call(
            "POST", path, schemas.NodeCertificate, schemas.RenewalRequest(csr_pem, current_serial)
        )

    def revoke_node(self, member_id: str, node_id: str) -> schemas.NodeInfo:
        return self._call("DELETE", f"{_get_node_path(member_id, node_id)}/certificates", schemas.NodeInfo)

    def get_identity(self) -> schemas.TokenInfo:
        return self._call("GET", "/identity", schemas.TokenInfo)

    def list_tokens(self) -> list[schemas.TokenInfo]:
        return self._call("GET", "/tokens", list[schemas.TokenInfo])

    def issue_token(
        self, role: TokenRole, member_id: str | None = None, validity_days: int = DEFAULT_VALIDITY_DAYS
    ) -> schemas.IssuedToken:
        """A retry after a lost response leaves an additional token whose secret nobody holds."""
        request = schemas.TokenRequest(role, member_id, validity_days)
        return self._call("POST", "/tokens", schemas.IssuedToken, request)

    def revoke_token(self, token_sha256: str) -> None:
        path = f"/v1/tokens/{quote(token_sha256, safe='')}"
        self._session.send_request(
            "DELETE", path, httpx.Response.read, query={}, timeout_seconds=REQUEST_TIMEOUT_SECONDS
        )

    # Months, settlements and payouts

    def list_months(self) -> list[Month]:
        return self._call("GET", "/months", list[Month])

    def confirm_currency(self, decimal_count: Literal[0, 2]) -> Currency:
        return self._call("PUT", "/currency", Currency, schemas.CurrencyConfirmation(decimal_count))

    def end_month(self, month: str) -> Month:
        return self._call("POST", f"{_get_month_path(month)}/end", Month)

    def preview_settlement(self, month: str, revenue_cents: int) -> Settlement:
        path = f"{_get_month_path(month)}/settlement/preview"
        return self._call("GET", path, Settlement, revenue_cents=revenue_cents)

    def adjust_member(self, month: str, member_id: str, discount_percent: int, reason: str) -> Adjustment:
        """Lower the member's weight in month. 100 excludes the member, and 0 revokes an earlier decision."""
        path = f"{_get_month_path(month)}/adjustments/{quote(member_id, safe='')}"
        return self._call("PUT", path, Adjustment, AdjustmentRequest(discount_percent, reason))

    def list_adjustments(self, month: str) -> list[Adjustment]:
        return self._call("GET", f"{_get_month_path(month)}/adjustments", list[Adjustment])

    def settle_month(self, month: str, revenue_cents: int, end_early: bool = False) -> Settlement:
        body = schemas.SettlementRequest(revenue_cents, end_early)
        path = f"{_get_month_path(month)}/settlement"
        return self._call("POST", path, Settlement, body)

    def get_settlement(self, month: str) -> Settlement:
        return self._call("GET", f"{_get_month_path(month)}/settlement", Settlement)

    def list_payouts(self, month: str, include_unrequested: bool = False) -> list[Payout]:
        """amount_cents of an unpaid payout is what is due, which a restore can lower."""
        path = f"{_get_month_path(month)}/payouts"
        return self._call("GET", path, list[Payout], include_unrequested=include_unrequested)

    def request_payout(self, month: str, member_id: str) -> schemas.PayoutReceipt:
        return self._call("POST", _get_payout_path(month, member_id), schemas.PayoutReceipt)

    def mark_paid(self, month: str, member_id: str, payment_reference: str) -> Payout:
        path = f"{_get_payout_path(month, member_id)}/payment"
        return self._call("PUT", path, Payout, schemas.PaymentRequest(payment_reference))

    def mark_all_paid(self, month: str, member_ids: Sequence[str], payment_reference: str) -> list[Payout]:
        body = schemas.BatchPaymentRequest(tuple(member_ids), payment_reference)
        return self._call("PUT", f"{_get_month_path(month)}/payments", list[Payout], body)

    # Signed checkpoints. proofs.verification verifies what these methods return.

    def sign_checkpoint(self) -> SignedCheckpoint:
        """Return a signed checkpoint that includes everything acknowledged before this call."""
        return self._call("POST", "/signed-checkpoints", SignedCheckpoint)

    def get_proof(self, member_id: str, earlier: CheckpointBody | None = None) -> Proof:
        """Return the proof in the latest signed checkpoint, with the attestation that it follows earlier."""
        return self._call(
            "GET",
            f"{_get_member_path(member_id)}/proof",
            Proof,
            earlier_sha256=earlier.compute_sha256() if earlier else None,
            earlier_version=earlier.head.model_version if earlier else None,
        )

    def get_latest_checkpoint(self) -> AuditedCheckpoint:
        return self._call("GET", "/signed-checkpoints/latest", AuditedCheckpoint)

    def list_checkpoints(self, start_sequence: int = 0) -> list[AuditedCheckpoint]:
        """Return the retained signed checkpoints from start_sequence on. The last one is the latest."""
        return self._call(
            "GET", "/signed-checkpoints", list[AuditedCheckpoint], start_sequence=start_sequence
        )

    def get_cosigned_checkpoint(self, sequence: int) -> SignedCheckpoint:
        """Raises ConflictError if the service no longer retains the signed checkpoint."""
        return self._call("GET", f"/signed-checkpoints/{sequence}/cosignatures", SignedCheckpoint)

    def cosign_checkpoint(self, sequence: int, cosignature: Signature) -> Signature:
        """Raises ConflictError if the service no longer retains the signed checkpoint."""
        return self._call("PUT", f"/signed-checkpoints/{sequence}/cosignature", Signature, cosignature)

    # After a restore from a backup

    def get_restore_status(self) -> schemas.RestoreStatus:
        return self._call("GET", "/restore", schemas.RestoreStatus)

    def reinstate_credentials(
        self, member_ids: Sequence[str] = (), token_sha256s: Sequence[str] = ()
    ) -> schemas.RestoreStatus:
        """Accept members, with their node certificates, and tokens. Repeat lost revocations first.

        Long lists take several requests, so an error can leave some of them accepted. It is safe to repeat.
        """
        for start in range(0, max(1, len(member_ids), len(token_sha256s)), REVIEW_BATCH_SIZE):
            batch = slice(start, start + REVIEW_BATCH_SIZE)
            body = schemas.ReviewRequest(tuple(member_ids[batch]), tuple(token_sha256s[batch]))
            status = self._call("POST", "/restore/review", schemas.RestoreStatus, body)
        return status

    def confirm_profile(
        self,
        member_id: str,
        version: int,
        first_model_version: int | None = None,
        epoch: int | None = None,
        signed_profile: SignedProfile | msgspec.UnsetType | None = None,
    ) -> Profile:
        """Allow training under version. Raises ConflictError unless that is the current one.

        So does a model change or a restore after get_cooperative gave first_model_version and get_status
        gave epoch. signed_profile defaults to a signature of the profile that the service now reports.
        """
        if signed_profile is None:
            signed_profile = signing.sign_confirmation(
                self.key_directories, self.get_signing_context(member_id)
            )
        body = schemas.ProfileConfirmation(version, signed_profile)
        path = f"{_get_member_path(member_id)}/profile/confirmation"
        return self._call(
            "POST",
            path,
            Profile,
            body,
            first_model_version=first_model_version,
            epoch=epoch,
        )

    def reconcile_payments(
        self,
        revenue_cents_by_month: Mapping[str, int],
        payments: Sequence[Payment],
        accept_differences: bool = False,
    ) -> list[Payout]:
        """Record what was settled and paid after the backup. Returns the payouts whose transfer differs."""
        body = schemas.ReconciliationRequest(
            dict(revenue_cents_by_month), tuple(payments), accept_differences
        )
        return self._call("POST", "/restore/reconciliation", list[Payout], body)

    def _call(
        self,
        method: str,
        path: str,
        response_type: type[T],
        body: msgspec.Struct | None = None,
        allows_ticket: bool = True,
        /,
        **query: QueryValue,
    ) -> T:
        content = None if body is None else msgspec.json.encode(body)
        data = self._send_request(method, path, httpx.Response.read, query, content, allows_ticket)
        try:
            return msgspec.json.decode(data, type=response_type)
        except msgspec.DecodeError as error:
            raise GuildhallError(
                f"the response to {method} {path} does not match this client: {error}; "
                "install the Guildhall version that the service runs"
            ) from error

    def _download(self, path: str, **query: QueryValue) -> bytes:
        return self._send_request("GET", path, httpx.Response.read, query)

    def _send_request(
        self,
        method: str,
        path: str,
        read_response: Callable[[httpx.Response], T],
        query: Mapping[str, QueryValue],
        content: bytes | None = None,
        allows_ticket: bool = True,
    ) -> T:
        path = f"/v1{path}"
        traits, timeout_seconds = get_traits(method, path), REQUEST_TIMEOUT_SECONDS
        if traits.kind == "bulk":
            timeout_seconds = BULK_TIMEOUT_SECONDS + UPLOAD_SECONDS_PER_BYTE * len(content or b"")
        send_request = functools.partial(
            self._session.send_request,
            method,
            path,
            read_response,
            query=query,
            timeout_seconds=timeout_seconds,
            content=content,
            is_repeatable=not traits.is_single_use,
        )
        if allows_ticket and traits.subject:
            return self._send_with_ticket(send_request)
        return send_request()

    def _send_with_ticket(self, send_request: Callable[..., T], ticket_count: int = 1) -> T:
        ticket = self.create_ticket().ticket
        attempt_count = 0

        def create_headers() -> dict[str, str]:
            nonlocal attempt_count
            attempt_count += 1
            return {TICKET_HEADER: f"{ticket}.{attempt_count}"}

        try:
            return send_request(create_headers=create_headers)
        except SupersededError:
            # An earlier attempt may have taken effect, and the other write may be the response to it.
            if attempt_count > 1 or ticket_count == MAX_TICKET_COUNT:
                raise
        return self._send_with_ticket(send_request, ticket_count + 1)


def _get_member_path(member_id: str) -> str:
    return f"/members/{schemas.validate_identifier('member_id', member_id)}"


def _get_node_path(member_id: str, node_id: str) -> str:
    return f"{_get_member_path(member_id)}/nodes/{schemas.validate_identifier('node_id', node_id)}"


def _get_skill_path(name: str) -> str:
    return f"/skills/{schemas.validate_identifier('skill', name)}"


def _get_month_path(month: str) -> str:
    parse_month(month)
    return f"/months/{month}"


def _get_payout_path(month: str, member_id: str) -> str:
    return f"{_get_month_path(month)}/payouts/{schemas.validate_identifier('member_id', member_id)}"
