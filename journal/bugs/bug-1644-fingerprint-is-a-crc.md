# Bug 1644: a member's fingerprint can be forged

**Open.** A hostile agent can forge labels that its relay takes for the roster's, since their fingerprint is a CRC. Its whole group is then missing. Revoke its key with `revoke-source`.

Found by a review of the documents and the journal. [limits-at-the-receiver](../limits-at-the-receiver.md) has what is known of it.

**Test.** `ForgedFingerprintTest.aShortSearchFindsNoOtherLabelsWithTheSameFingerprint` is expected to fail. It shows the collision, and not the missing group.
