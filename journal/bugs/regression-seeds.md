# Regression seeds no longer replayed their faults

**Found by** a reviewer of the tests (a model). Nine simulator seeds had shown that release 0.2.0 kept skipping distant members. A seed draws other faults after any change
to the protocol or the list of faults, so their tests had kept only the cluster shapes.

**Fix.** `test_distant_members_return_after_repeated_pauses` gives each shape fixed faults: its distant nodes pause ten times for 3 s. Seven of the nine fail on release 0.2.0,
and all pass now. The seeds remain as well. **Cost.** Nine more simulations.
