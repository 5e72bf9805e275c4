# Bug 930: a relay gave up on a report while it was checking the report's time

Found by a run of `storm` at full size, which recorded what the fixes cost.

**How it showed.** After the fix of [bug 210](bug-210-slewed-and-paused-clocks.md), a full-size run of `storm` was 98.76% bounded away from faults, against 100% before. Two beats around a surge were widened.

**Cause.** A replay of `storm` with 2,000 sources gives the same answers and recoveries before and after the fixes. Computing is free there, so the loss comes from delay in busy processes.
A report that is read over 15 ms late is set aside until a round trip has dated it again. The relay still gave up 350 ms after the beat, and called the server silent, although it had been heard within its lease.
So a site needed three trips in the time in which it had needed one: delays of 130 ms widened answers, where up to 200 ms had been harmless.

That this caused the loss in the full-size run is likely, and not shown. That run has not been repeated, and its slower recovery from a cut is not explained.

**Fix.** A relay goes on waiting for such a server, for up to 400 ms more, less its round trip to its owner. Its digest then arrives no later than that of the farthest relay that has given up.
To forgive the delay instead would let a paused agent pass.

**Test.** `BusyRelayTest.answersStayBoundedWhileASiteIsSlow`.

**Cost.** If a server dies between its two reports, its zone's silent servers are flagged up to 400 ms later, and still by the deadline. A late report still costs three more datagrams, and the farthest relays gain no time.

**Attacks.** A review found no way for the longer wait to count a server: only a report that has been dated again is evidence. Its sweep is described with [bug 612](bug-612-late-reading-is-called-silence.md).
