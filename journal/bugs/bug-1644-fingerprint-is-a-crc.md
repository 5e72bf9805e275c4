# Bug 1644: a member's fingerprint could be forged

Found by a review of the documents and the journal.

**How it showed.** A hostile agent could state labels that its relay took for the roster's. The coordinator then refused the tally, and the
whole group was missing.

**Cause.** A fingerprint was a CRC of 32 bits.

**Fix.** It is 128 bits of SHA-256. With 64, an agent that chooses both descriptions would find a pair in minutes. The fingerprint of the
labels alone stays a CRC, since it is read only once the other has shown a change.

**Test.** `ForgedFingerprintTest.aShortSearchFindsNoOtherLabelsWithTheSameFingerprint`.

**Cost.** Eleven more bytes and one hash for each server in an assignment.
