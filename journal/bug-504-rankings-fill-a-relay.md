# Bug 504: a dozen rankings made a relay run out of memory

**How it showed.** With 200 servers of 500 series each, twelve queries `topk(3, ...)` ended a relay that had the packaged 256 MB, and again after each restart.

**Cause.** A ranking's `Combiner` kept a new key for every series of every server, even for three leaders. The only limit was for each server, and none was for the zone.

**Fix.** A ranking keeps a `Shortlist`: its foremost series, the foremost series of as many servers, and those that are wanted or have filters. The rest are bounded together as they come.
A relay also has a `ZoneBudget` for each digest. Its cells follow from its heap: beyond them, the newest of the subjects that hold more than an equal share are `over_limit`. Once half of its 10 million values are spent,
the sources have equal shares of the rest.

**Test.** `TrueTalliesTest.aRankingKeepsItsLeadersAndBoundsTheRestTogether` and `beyondTheZonesMemoryTheNewestLargeSubjectsAreLeftOutAndASmallOneIsNot`.

**Cost.** A relay of 256 MB combines at most 335,000 keys in one digest. Give it more heap for more.
