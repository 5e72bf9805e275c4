# Bug 976: a Python watch withdraws answers late

This bug is mended in part.

**How it showed.** Found by the audit, with real processes. In its storm of seed 9205, at 5e2392cb, 43 bounded answers of 27,696 stood for up to 217 ms after they had expired, where the audit allows 100 ms. The attacks of seed 9204 had 112 late answers, by up to 317 ms.
Each cluster had four cores for all its processes. Earlier runs failed alike, from seed 44 on.

**One cause** was that `Watch` took queries strictly in turn. A withdrawal waited behind every other query's fresh answer, which takes seconds if the consumer is slow. The Java client withdraws first.

**Fix.** What replaces an expired answer now comes before all else. A query can pass the others only once between its own turns, so a consumer that cannot keep up still hears of every query.

**Test.** Three cases in `test_withdrawal.py` failed before. **Cost.** None.

**The other cause** is a wait for a processor, as [the trace of seed 9101](../audit-late-withdrawals.md) found. In seed 9205 the client handed over 123 events in 4 ms, nearly all of them withdrawals, and then nothing for 0.14 s.
In seed 9204 it did not run for 0.35 s before the expiry either, while fresh answers waited in its socket. No answer was handed over after it had expired.

**The audit made that wait.** Linux's autogroup shares processors among sessions first. Each node has a session of its own, while some twenty actors shared one, so the client had a twentieth of a node's claim.
The storm of seed 9205 was run again on three cores, with two such clients, both with the fix. The one in the actors' session withdrew 303 of 36,527 answers over 0.1 s late, by up to 441 ms. The one in a session of its own had none of 37,159, and its worst was 75 ms.
They took the same processor time, and their main threads waited 30 s and 12 s for it. The audit's client was given its own session for a while. A review found that this eased a check that was right, so it was undone, and the audit still shows this bug.

## Why the rest cannot be mended

A process that does not run can hand over nothing, and cannot know beforehand that it will not run. So up to the stall, a history in which it stalls across an expiry is the same as one in which the next answer comes just in time.
To withdraw early by some margin only moves the limit by that margin. And there is little to spend: the next answer may come 0.65 s before the expiry, of which doubt about the coordinator's clock may take 0.4 s, and a failover needs the rest.
`test_a_process_that_does_not_run_for_a_while_withdraws_in_time` shows it.

**An independent review agrees.** A withdrawal is an event, so it needs the process to run, and a stall has no limit that a margin could cover. The margin that is left, 0.25 s, is also less than the longest stalls that were seen.
While the process is stalled its consumer cannot act either. What remains is the moment after it resumes, before the consumer takes its next event, and only the consumer's own look at `expires_us` closes that.
The argument does not show that the client is prompt whenever it does run. The three tests above and the audit show that, and the audit now does so with more processor time than it gave before ([changed-checks](../changed-checks.md)).
