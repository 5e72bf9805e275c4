# Bug 504: a dozen rankings made a relay run out of memory

Found by the review of security that examined bbc28c73.

**How it showed.** With 200 servers of 500 series each, twelve queries `topk(3, ...)` ended a relay that had the packaged 256 MB, and again after each restart.

**Cause.** A ranking's `Combiner` kept a new key for every series of every server, even for three leaders. The only limit was for each server, and none was for the zone.

**Fix.** A ranking keeps a `Shortlist`: its foremost series, the foremost series of as many servers, and those that are wanted or have filters. The rest are bounded together as they come.
A relay also has a `ZoneBudget` for each digest. Its cells follow from its heap: beyond them, the newest of the subjects that hold more than an equal share are `over_limit`. Once half of its 10 million values are spent,
the sources have equal shares of the rest.

**Test.** `TrueTalliesTest.aRankingKeepsItsLeadersAndBoundsTheRestTogether` and `beyondTheZonesMemoryTheNewestLargeSubjectsAreLeftOutAndASmallOneIsNot`.

**Cost.** A relay of 256 MB combines at most 335,000 keys in one digest. Give it more heap for more.

**Attack.** The script is clean up to 40 rankings. But the budget left out the dictionaries, which were limited only for each server, and kept decoded at ten times their size. With the relay's own decoder and a heap of 256 MB,
between 500 and 600 honest servers of 4,000 keys each ran out of memory. Reports, and pieces of reports, had no limit for the zone either.

Dictionaries are now kept as they were sent (`SpeltKeys`), and only the `KeyPool` of 16 MB holds decoded keys. `ReportMemory` limits dictionaries and reports to a quarter of the heap, and pieces to a sixteenth.
A server whose report does not fit is `over_limit` for series, and returns by itself. `KeyPoolTest` and `RelayMemoryTest` show this. A zone with over about 140,000 distinct keys has them decoded again for each digest.
A zone of 200 servers with the largest reports keeps about 30 MB, by arithmetic, so it is not refused.

A second review found three ways in which `ReportMemory` refused honest servers for good, which are [bug 852](bug-852-idle-dictionaries.md). By reading, a refused report is unknown wherever it is used, and a dictionary that is forgotten is never read by the wrong numbers.

**Test today.** `TrueTalliesTest.aRankingKeepsItsLeadersAndBoundsTheRestTogether`.
