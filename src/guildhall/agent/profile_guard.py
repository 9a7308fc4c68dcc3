"""Refuses a visit under weaker rules than this node has seen, unless its member has signed them since."""

import logging
import threading
from pathlib import Path

from guildhall.accounting.control.enforced_profiles import ClaimedProfile, EnforcedProfile, accept_claim
from guildhall.accounting.profiles import DenyAll, describe_rules, get_probe_skill
from guildhall.accounting.records import compute_sha256
from guildhall.config import encode_config
from guildhall.config.stored_profile import StoredProfile, load_enforced_profile
from guildhall.errors import ProfileRefusedError
from guildhall.formats.versions import CONFIG_FORMAT
from guildhall.system.durable_files import create_directory, write_file_atomically
from guildhall.wire.agent_messages import BackwardRequest, ShareRequest, VisitRequest

logger = logging.getLogger(__name__)


class ProfileGuard:
    """Starts from the profile that is stored at path, or else from pinned."""

    def __init__(self, path: Path, pinned: EnforcedProfile | None, model_digest: str) -> None:
        self._path = path
        self._pinned = pinned
        self._model_digest = model_digest
        self._enforced = self._stored = load_enforced_profile(path, pinned)
        self._accepted_claim: ClaimedProfile | None = None
        self._write_lock = threading.Lock()

    def check_request(self, request: VisitRequest) -> None:
        """Raise ProfileRefusedError unless the node may answer request under the rules that it contains."""
        if isinstance(request, BackwardRequest):
            return
        claim = request.profile
        if claim != self._accepted_claim:
            self._accept_claim(claim)
        if DenyAll() in claim.rules:
            raise ProfileRefusedError("the rules contain deny_all")
        if isinstance(request, ShareRequest):
            for name, probe in request.probes.items():
                skill = get_probe_skill(name)
                if probe.samples and compute_sha256(probe.samples) != claim.probes.get(skill):
                    raise ProfileRefusedError(
                        f"the samples of {skill=} are not probe={claim.probes.get(skill)}"
                    )

    def _accept_claim(self, claim: ClaimedProfile) -> None:
        enforced = accept_claim(self._enforced, claim, self._model_digest)
        if enforced and enforced != self._enforced:
            logger.info(
                "enforcing rules=%s with probes=%s under recovery_key=%s",
                describe_rules(enforced.rules),
                enforced.probes,
                enforced.recovery_key,
            )
        self._enforced, self._accepted_claim = enforced, claim
        if enforced != self._stored:
            # The visit does not wait for fsync. A crash before it has the effect of a claim that was never
            # sent, which the service can cause anyway.
            threading.Thread(target=self._store_profile).start()

    def _store_profile(self) -> None:
        with self._write_lock:
            enforced = self._enforced
            if enforced is None or enforced == self._stored:
                return
            try:
                create_directory(self._path.parent, 0o700)
                write_file_atomically(
                    self._path, encode_config(StoredProfile(enforced, self._pinned), CONFIG_FORMAT)
                )
                self._stored = enforced
            except OSError as error:
                logger.warning(
                    "cannot store the profile in %s, so a restart would forget it: %s",
                    self._path,
                    error.strerror,
                )
