# The offline experiments skipped every member

**Found by** the full test suite: six tests in `tests/experiments` failed.

**Cause.** Their simulated nodes stated no consent, so their updates needed noise. Workers no longer supply a missing noise seed.

**Fix.** The nodes consent to disclosure to members, so they train without noise, as they did for the published figures.

**Cost.** None.
