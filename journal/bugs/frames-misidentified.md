# A member's digest and a flipped bit passed as a later format

**Found by** the independent ledger tester (a model).

**Symptom.** A member reported a `dataset_digest` whose bytes were a storage frame. Every replica then refused to start, also after
a restore. Separately, one flipped bit that turned `GHL1` into `GHL3` was never repaired, and failed reads although two replicas were intact.

**Cause.** The format check searched the whole file for frames, including the inside of other frames. An unknown magic number counted as damage only if
another frame followed it, and a snapshot has just one.

**Fix.** The check reads the frames at known boundaries, and after damage only a frame that ends the file outside any damaged frame.
Skipping intact frames, as first suggested, is not enough: a torn record exposes the digest again.
An unknown magic number before a valid length and checksum is damage, so a later frame format must change more than its magic number.
A read that one replica refuses for its format goes to the next.

Workers now accept only letters, digits and `:._-` in a digest, a visit serial of at most 128 characters, and finite times.

**Test.** `tests/ledger/store/test_file_damage.py` flips, zeroes and truncates a file with such a digest at every offset, and each region of each kind of
file on one replica of three. `tests/formats/test_agent_protocol.py` covers the messages.

**Cost.** A few range checks per reply of an agent. The stored formats are unchanged.
