# Bug 4103: a percentage tolerated no dead server while the others were quiet

**How it showed.** In [50 minutes without the catalog](../without-the-catalog.md#fifty-minutes-on-real-processes), `sum(rate(requests_total[10s])) within 2% tolerate 5% missing` had no `act_on` at 11 beats, and at one more as the catalog came back.
A sum of a gauge over the same servers lost none. The answers were true.

| run | the sum of rates was usable | unusable answers |
| --- | --- | --- |
| 50 minutes | 99.51% | 2 in 46 minutes with one of 101 servers dead, and 10 in the last two minutes, with two dead |
| meant to last an hour | 100% in seven of its eleven reports, and 99.52% to 99.57% in the other four | 4 in 50 minutes, with one dead |

The second run's processes ended in its 52nd minute, before it had saved its answers or judged them all, and its log does not say why. So there is no figure for a whole hour.

**Cause.** It had nothing to do with the catalog. If nine tenths of a zone's members had a key, its filter said only that at least one server had it. A group's servers are counted by the fewest that there may be.
So three zones within their filters counted as three servers, and 5% of those is none. One zone that had just reported counted as 33, which is enough for one dead server and too few for two.
That fits the record, where the unusable beats had wide intervals, and came far more often after the second death. A sum with `by` escaped, since it goes by the group's value.

It was far worse in a quiet fleet. With one of 39 simulated servers dead, `sum`, `avg`, `max` and `max by` lost `act_on` within 2 to 17 beats, and had not regained it after 80.

**Fix.** Such a filter now says that at least 80% of the members have the key, and the relay reports when fewer do. So in a quiet zone a tolerance of 5% may cover only 4%.
Both ends of a link work out the filters, so this is part of protocol version 14. The counts of answers in nine simulated trials were the same with and without it. The long outage has not been run again.

| other option | why not |
| --- | --- |
| Go by the value, as a sum with `by` does. | It is an estimate, and does nothing for a max. |
| Count the most servers that there may be. | A max can lose all but one of its holders within its filter. |

**A wrong guess.** That the servers which joined during the outage had no profiles. The first unusable beat came when only about six had joined.

**Test.** `QuietToleranceTest`.
