"""Whether a node's own configuration lets it send values that are computed from its data."""

from guildhall.config import AgentConfig, Disclosure, SyntheticSource

DISCLOSURE_RISK = (
    "training sends the service each sample's label and activations and each visit's gradient, "
    "from which the operator can recover most words of the text, and a step with one applied member reveals "
    "that member's update to everyone who can download two model versions (see docs/privacy.md)"
)
NO_CONSENT_REASON = (
    f'with disclosure="protected", this node sends nothing about its data and earns no credit: '
    f'{DISCLOSURE_RISK}; to consent, set disclosure = "operator" at the top of the agent\'s configuration '
    "and restart the agent"
)


def get_disclosure(config: AgentConfig) -> Disclosure:
    """Return the configured mode. The default protects all data except synthetic data."""
    return config.disclosure or ("operator" if isinstance(config.data, SyntheticSource) else "protected")
