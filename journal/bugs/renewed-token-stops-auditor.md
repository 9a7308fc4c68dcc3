# After `token renew`, the auditor neither cosigned nor exited

**Found by** the independent money tester (a model). The auditor printed "Waiting for the service" once, and every member's `proof verify --auditor-key` failed from then on.

**Cause.** It read its token once, and took every 401 for the suspension after a restore.

**Fix.** After a 401 it reads the token file again. Without a new token, it waits only if the token is suspended, and otherwise exits with the service's message.

**Test.** `test_auditor_reads_a_renewed_token_and_exits_without_one`.
