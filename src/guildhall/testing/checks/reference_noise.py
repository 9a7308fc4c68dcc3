"""Checks the noise that a record states: has_noise, noise_nonce and the weights of the supplements."""

from collections.abc import Iterator, Mapping

import numpy as np

from guildhall.accounting.entries import Entries, Status
from guildhall.accounting.manifest import ModelSpec
from guildhall.accounting.records import StepRecord
from guildhall.protection.noise_keys import find_noise_seed
from guildhall.testing.checks.reference_projection import NO_PROJECTIONS, Projections
from guildhall.testing.checks.reference_training import count_supplement_samples


class NoiseChecker:
    """noise_keys has the key of each node whose configured disclosure requires noise, by node index."""

    def __init__(self, spec: ModelSpec, noise_keys: Mapping[int, bytes]) -> None:
        self._spec = spec
        self._noise_keys = noise_keys
        self._nonces: set[bytes] = set()

    def check_step(
        self, record: StepRecord, entries: Entries, projections: Projections = NO_PROJECTIONS
    ) -> Iterator[str]:
        """Describe each violation. A nonce must also differ from those of all earlier calls."""
        step = record.step
        needs_noise = np.isin(entries["node_index"], list(self._noise_keys)) & (entries["sample_count"] > 0)
        for index, has_noise in entries[["member_index", "has_noise"]][entries["has_noise"] != needs_noise]:
            yield f"member_index={index} in {step=} has has_noise={has_noise}, against its node's disclosure"
        # A visit that is skipped before its update is computed has no nonce.
        needs_nonce = needs_noise & (entries["status"] != Status.SKIPPED)
        for entry in entries[needs_nonce | entries["noise_nonce"].any(axis=1)]:
            key, nonce = self._noise_keys.get(int(entry["node_index"])), entry["noise_nonce"].tobytes()
            subject = f"noise_nonce={nonce.hex()} of member_index={entry['member_index']} in {step=}"
            if key is None or find_noise_seed(key, nonce) is None:
                yield f"{subject} is not from its node's noise key"
            elif nonce in self._nonces:
                yield f"{subject} is repeated"
            self._nonces.add(nonce)
        counts = zip(
            ("custodian", "service"),
            count_supplement_samples(self._spec, record, entries, projections),
            strict=True,
        )
        expected = [(source, round(count * 10**6)) for source, count in counts if count]
        if (actual := [(each.source, each.weight) for each in record.supplementary_noise]) != expected:
            yield f"{step=} has supplementary_noise={actual}; its noise floor requires {expected}"
