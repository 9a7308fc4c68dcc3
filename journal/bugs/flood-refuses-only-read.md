# Many members' floods refused another member's only read

**Found by** a model that read the journal for known limits.

**Symptom.** At five times the sustainable load, 7 to 9% of ordinary reads failed.

**Cause.** Callers with up to 4 pending reads could use the whole queue of 512, so 128 members filled it.

**Fix.** A caller's only pending read is always admitted. It can still miss its deadline on a server whose CPU is exhausted.

**Test.** `test_flood_does_not_refuse_another_members_only_read` in `tests/api/test_overload.py`.

**Cost.** The queue can exceed 512 by one read per member.
