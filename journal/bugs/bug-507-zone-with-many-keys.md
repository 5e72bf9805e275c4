# Bug 507: a zone with many keys was missing for good

Found by the review of intervals that examined bbc28c73.

**How it showed.** With 12,000 small customers in one zone, a ranking stayed `warming_up`, with 30 healthy servers missing. With 4,000 full volumes, an alert on each series had no answer at all.

**Cause.** A relay checks each claim against the true tally, and that was itself cut to the size of a summary. A true claim that listed a key which the cut had dropped failed the check.
The subject was never covered, so its rule was never planned again.

**Fix.** The true tally is not cut (`Combiner.uncut`). Only what is sent is.

**Tests.** `ManyKeysTest.aZoneOfSmallCustomersCountsInARankingWhoseLeadersAreElsewhere` and `anAlertOnEachSeriesFiresWhenThousandsAreAtFault`.

**Cost.** While it makes a digest, a relay holds one more value for each key beyond about 10,000.

**The attack.** A review read the change and ran the case that first showed the bug. Nothing was found.
A second ran five queries over 13,200 noisy keys for 24 beats, in which the leaders moved into the crowded zone and a third of the keys were renamed. No interval was wrong, and four of the queries were bounded from their second beat.
`bottomk(3, sum by (customer) (bytes))` was always too wide, since a sum's lowest keys are beyond the documented limit of a term.
