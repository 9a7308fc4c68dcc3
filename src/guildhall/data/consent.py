"""To whom a node's own configuration lets it disclose values that are computed from its data."""

from guildhall.config import AgentConfig, Disclosure, SyntheticSource

_OPERATOR_RISK = (
    "training sends the service each sample's label and activations and each visit's gradient, "
    "from which the operator can recover most words of the text"
)
# What a node accepts with each value under which it trains.
DISCLOSURE_RISKS: dict[Disclosure, str] = {
    "operator": f"{_OPERATOR_RISK}; its updates are applied only in steps that are large enough to hide most "
    "words from the other members, who can still test whether a text that they know was used "
    "(see docs/privacy.md)",
    "members": f"{_OPERATOR_RISK}; its updates are also applied in small steps, from which every other "
    "member can recover those words (see docs/privacy.md)",
}
NO_CONSENT_REASON = (
    f'with disclosure="protected", this node sends nothing about its data and earns no credit: '
    f'{_OPERATOR_RISK}; to consent, set disclosure = "operator" or "members" at the top of the agent\'s '
    "configuration (see docs/privacy.md)"
)


def get_disclosure(config: AgentConfig) -> Disclosure:
    """Return the configured mode. The default protects all data except synthetic data."""
    return config.disclosure or ("members" if isinstance(config.data, SyntheticSource) else "protected")
