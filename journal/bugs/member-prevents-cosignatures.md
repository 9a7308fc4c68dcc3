# One member could prevent every cosignature

**Found by** the independent tester of the recorded history (a model), with 400 members and 36 settled months. One member requested a checkpoint every second, and all others' `proof verify --auditor-key` failed.

**Cause.** Only the latest checkpoint could be cosigned, and a member could replace it sooner than the auditor finished a round.

**Fix.** [Replaced checkpoints](../replaced-checkpoints.md) can still be audited and cosigned, and a member keeps polling the checkpoint of its first proof.

**Tests.** `test_every_checkpoint_is_cosigned_however_often_it_is_replaced_during_a_round` and `test_member_obtains_a_cosignature_although_every_checkpoint_is_replaced_before_it`.
