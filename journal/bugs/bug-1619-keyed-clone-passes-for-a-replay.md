# Bug 1619: a clone of a running machine passed for a replay

Found by a review of the documents and the journal.

**How it showed.** With keys, a clone of a running machine was taken for a replay for up to 90 s, and bounded answers counted only one of
the two.

**Cause.** A clone repeats its original's packet numbers, and the relay refused a repeated number in silence.

**Fix.** A relay challenges a repeated number that comes from another address, unless the packet is a copy of one of the last 256. A clone
answers, and the two are then heard as twins. A replay cannot answer. The first attempt challenged copies too, and failed `SealedFleetTest`,
which demands silence to a flood of replays.

**Test.** `PacketCodecTest.theCloneOfARunningMachineIsHeardAtOnce`.

**Cost.** 512 bytes for each source at a relay. An older replay from another address draws one challenge, as one from an unknown session
always has.
