# Bug 217: a coordinator that slept and was stepped back served an expired answer

Found by the review of the limits that the documents admitted that examined bbc28c73.

**How it showed.** In seed 3500602571 a coordinator slept for 3.728 s, and its wall clock was set back by 3.693 s. It served a bounded answer 2.4 s after it had expired.

**Cause.** It saw a step of 35 ms, which it tolerates. But a step is only the difference between a sleep and a correction, and says nothing of their size.

**Fix.** After any step, `LatestAnswers` treats every answer as expired, and `Health` waits for a peer's clock as it does at a start. An agreement counts only
if its round trip began after the step, since heartbeats from before the sleep wait in the socket.

**Test.** `ShortSleepTest.aCoordinatorThatSleptAndWasSteppedBackServesNothingThatHasExpired`.

**Cost.** After a small step a coordinator has no current answers for up to two beats. It keeps its zones.

**What stays an assumption.** A coordinator that hears no peer trusts its clock again after 1.5 s, and a lone one at once.

**Attacks.** A review looked for steps that a healthy coordinator could see, which would now cost it answers. A delay between two readings is allowed for, and a slew moves both clocks, so it found none.

A second review read the fix again. A step between the making of an answer and its publication does not revive it, since its expiry is counted from the hull of the times on both sides of the step. It found nothing.
