# Bug 2252: new questions failed while unrelated servers were dead

Found by an independent test of the fix of bug 2030, before its release.

**How it showed.** With two of 40 servers dead, 27 of 60 questions about metrics of three living servers got a 422.

**Cause.** A question was given its first answer after the warm-up. That is the beat at which its tolerance asks for the relays' records.

**Fix.** An answer that is not usable, although its missing members are few enough, is held back until a beat after the longest warm-up.

**Failed attempt.** Holding back the first two beats' answers was too short when the warm-up took both.

**Test.** `RecordedHoldersTest.aNewQuestionIsUsableBesideAnUnrelatedDeadServerWheneverItIsAsked`.

**Cost.** Such a question takes a beat more than with no server missing. One that really lacks its holders is told so up to two beats later.
