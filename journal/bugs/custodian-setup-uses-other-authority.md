# The manual's custodian set-up could not work

**Found by** the independent operator tester (a model). No protected member trained, and the workers logged only a reset connection.

**Cause.** The custodian needs the deployment's `service-ca.crt`, and the next step "generated the deployment", which creates another authority. A shortening of the manual had dropped the word "again" and its link.

**Fix.** The steps name both generations, `--previous` and the restart. A worker that cannot reach the custodian names the certificate.

**Test.** The tester's script, with `--previous` as the manual now says. The steps are prose, so no test runs them.
