# Bug 1044: a missing collection of OTLP deltas was counted as zero

**How it showed.** Found by a tester of the agent's inputs, with real processes. A sender counted 100 a second and pushed every 2 s. One whole request was 8 s late, or lost, and the rate over 10 s was bounded at 80.

**Cause.** Only a series that a collection left out was awaited. When the whole collection was missing, the next one had every series.

**Fix.** A collection of deltas that comes 1.7 of the sender's usual periods after the last starts the metric's windows again, unless all its deltas start where the last collection ended (`Cadence`).
If it has start times, the totals are also unknown for `max_silence`, as after a part that is late.

**Test.** `OtlpLostCollectionsTest`, of which seven cases failed before: with and without start times, late and lost, every other collection, and a hole before a request of other metrics.

**Cost.** A sender that sends no request at all when it is idle looks like one that lost a request, so each such pause makes its rates unknown for a window.

**Attack.** A gap of less than a period is not taken for a loss, since some SDKs date every delta from its first event, and would never be known. So the loss of an extra collection between two regular ones, as of a forced flush, is not seen.
Nor is the loss of the second collection of a sender that gives no start times, since nothing yet shows its period.

**Still open.** Those two cases give a bounded 96.7 and 93.3 for 100, and `OtlpLostCollectionsTest` has an expected failure for each. A review weighed two fixes, and built neither.
To take every gap for a loss would leave the SDKs above unknown for good, and to do so only for a sender that has had none would miss its second loss. To start the windows again once the period shows would come too late for a short window.
