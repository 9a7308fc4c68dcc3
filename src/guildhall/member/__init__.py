"""What a member organization runs beside its agents: enrollment, preflight, profiles and verification."""
