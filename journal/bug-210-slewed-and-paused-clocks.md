# Bug 210: a slewed clock or a paused virtual machine gave wrong bounded answers

**How it showed.** After a pause of 150 ms, a sum was bounded at 351 for a true 120, and answers stayed wrong for 16 s. A correction of half a second
at chronyd's default rate did the same. Notices named spans in which nothing had happened.

**Cause.** Both of the host's clocks go wrong together, so the agent sees no step. It took its monotonic clock to be within 200 ppm until it next
asked the time, up to 82 s later. Its relay could have seen the error in every report, and did not look.

**Fix.** A report carries a `Dating`. One that arrives before it was sent, or over 15 ms after, is not evidence. A late report and a lagging clock look
alike, so the relay tells the time and asks again, and counts the report that a new round trip confirms. If that round trip contradicts the agent,
nobody knows whether the clock went wrong before or after the instant, so `ClockSync` gives the hull of both readings. The clock is then doubted, and
each report is confirmed, until a later round trip agrees. The relay extends the span of a move to its arrival, and a doubted agent sends no moves.

**Test.** `WrongRateTest`, and `TrialTest.theyHoldWhenVirtualMachinesArePaused`.

**Cost.** A report grows by about 12 bytes. Each report that a relay reads over 15 ms late, as after a pause of the relay itself, costs a round trip
and a second report, and its source is missing if those come too late. A notice's span is longer, and ends when the relay received the news.

**What stays an assumption.** An error that is smaller than the round trips cannot be told from a delay. [guarantees.md](../docs/guarantees.md#what-is-assumed) gives the sizes.
