# Bug 915: each server that joined opened its sums at both ends

*Mended since, by [runs and the list in the digest](../who-counts.md). This entry describes the code before that.*

Found in a review of the fixes of joining.

**Part of this is open.** Every answer was true.

**How it showed.** In the simulation a server joined every 0.7 s. All 36 answers of a sum over the fleet were open at both ends, and all 36 of a firing alert and of a clear one were unknown,
over short links and over 300 ms. A query that tolerated the missing stayed usable.

**Cause.** A fix of [212](bug-212-pending-and-refused-servers.md) assumed no range of an applicant, since its relay might have heard it outside. A missing member is promised to cost its range and no more.

**Why the application cannot carry the comparison.** A hello has no values. A server's first report is usually of the very beat at which it is missing, and a commit that told of it would race with that beat's answers.

**Fix.** The instant's own evidence carries it. A digest names the servers that have lately asked to join, with the metrics in which each was last heard outside its range or its own limit, and the partial passes that on.
The relay holds a beat's digest until they have reported or the slots have ended. `ApplicantRanges` assumes an applicant's range only if its own zone names it, with the description that the catalog has.
In the same run no answer is open now, and no alert changes.

**Tests.** `JoiningRangesTest`. Nine of its cases fail without the fix, and two without the relay's wait.

**Cost.** Digests and partials are longer in version 6, by one byte for each zone and by about an id for each joining server. A server that says hello and sends no report delays its zone's digest until 15 ms after the slots.
One that is outside its range and has not reported yet, as between beats, breaks the assumption like any server that has never been heard.

**Still open.** No range is assumed in these cases, which is true but wider than promised.

- A stand-in. `aRefusedServerThatIsInsideItsRangeCostsNoMore` is expected to fail. It was tried to have the relay name the refused server under its stand-in's id, as it names an applicant.
  That closed the interval, but was not kept. The catalog remembers no outliers of a stand-in and the simulation's truth has no values for one, so nothing would have checked the narrower answers under faults.
- A relabelled server, in a term that only its new labels select, if that is of series or the server also changes its limits or gauges.
- An applicant whose zone's evidence has not come. A query does not wait for a zone in which it has no member, and to wait would let any zone delay every query.
- More than 100 applicants in one zone, those of a relay's first two leases as the active one, and those of a relay or an owner of version 5.

The simulation's `OwnRanges` cannot tell these cases from the ordinary one, so it allows an applicant its own range or none, and the audit allows it any width. Only `JoiningRangesTest` holds an applicant to the promise.
