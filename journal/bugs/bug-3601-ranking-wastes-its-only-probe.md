# Bug 3601: a ranked sum spent its only probe on the keys that it already watched

Found by `Recovery`, in 2 of 120 seeds with `--series --hardship MANY_THREADS`: 7030030, and 7040004 with `RULES` too.

**How it showed.** In the calm, over links of 150 to 400 ms, one beat of `topk(2, sum by (customer) (sessions))` was `too_wide`. It was true. The check blamed the outage of the catalog, but both seeds failed alike when that was left out.

**Cause.** The leaders had fallen so far that a key which no zone had listed could be ahead. A ranking's first pass asks only for its watched keys, which cannot settle that, and there was no time for a second.

**Fix.** If there is no time for two passes and no watched leader is too wide, the first pass is skipped. The second asks for the watched keys too.

**Not tried.** To go straight to the last pass, which lists every key. It would be dearest just when a cluster is late. So a fall of five leaders at once still costs a beat at 300 ms, as [603](bug-603-bystanders-on-long-links.md) says of second probes.

**Test.** `FarRankingTest`.

**Cost.** Such a probe's replies list more keys. That has not been measured at full size.
