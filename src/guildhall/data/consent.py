"""To whom a node's own configuration lets it disclose values that are computed from its data."""

from guildhall.config import AgentConfig, Disclosure, SyntheticSource

_OPERATOR_RISK = (
    "training sends the service each sample's label and activations and each visit's gradient, "
    "from which the operator can recover most words of the text"
)
# What a node accepts with each value under which it trains.
DISCLOSURE_RISKS: dict[Disclosure, str] = {
    Disclosure.OPERATOR: f"{_OPERATOR_RISK}; noise hides most words from the other members, who can still "
    "test whether a text that they know was used (see docs/privacy.md)",
    Disclosure.MEMBERS: f"{_OPERATOR_RISK}; its updates have no noise, so every other member can recover "
    "words too (see docs/privacy.md)",
}
SHARE_DISCLOSURE = (
    'with disclosure="protected", each update is split between the service and the pinned custodian, who can '
    "recover its words only together; it is applied with noise that hides most of them (see docs/privacy.md)"
)
NO_ACCEPTANCE_REASON = (
    "without min_member_count, this node sends nothing about its data and earns no credit. Since release "
    "0.5.0, noise hides an update instead of a minimum group of members, so a step can apply it alone. To "
    "accept that, add min_member_count = 1 at the top of the agent's configuration, or a higher value to "
    "demand that many members in each sum (see docs/privacy.md)"
)
NO_CONSENT_REASON = (
    f'with disclosure="protected" and no custodian_key, this node sends nothing about its data and earns no '
    f"credit; pin the cooperative's custodian with custodian_key at the top of the agent's configuration. "
    f'Without a custodian, {_OPERATOR_RISK}; to consent, set disclosure = "operator" or "members" '
    "there (see docs/privacy.md)"
)


def get_disclosure(config: AgentConfig) -> Disclosure:
    """Return the configured mode. The default protects all data except synthetic data."""
    default = Disclosure.MEMBERS if isinstance(config.data, SyntheticSource) else Disclosure.PROTECTED
    return Disclosure(config.disclosure or default)


def find_missing_consent(config: AgentConfig) -> str | None:
    """Return why config lets the node send nothing about its data, or None."""
    if (disclosure := get_disclosure(config)) == Disclosure.PROTECTED and not config.custodian_key:
        return NO_CONSENT_REASON
    return NO_ACCEPTANCE_REASON if disclosure.needs_noise and config.min_member_count is None else None
