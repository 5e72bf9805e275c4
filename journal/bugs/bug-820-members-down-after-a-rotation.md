# Bug 820: after any step of a rotation, every catalog member was reported as down

Found in a review of the fixes of the catalog.

**How it showed.** A review of [the fix of bug 513](bug-513-open-links-keep-old-certificates.md) found it, and no release had it. Once its certificates had changed, a coordinator said that no member was serving, although it was writing through them.

**Cause.** A session is renewed by opening the new one first. `MemberCheck` forgot its session whenever any was lost, and so forgot the new one when the old one closed.

**Fix.** It forgets only the session that was lost.

**Test.** `MemberTlsTest.aMemberStillCountsAsServingAfterItsSessionWasRenewed`.

**Cost.** None.

**Attack.** A review went through each order in which the two sessions can open and end, including a renewal that fails, and found nothing.
