# Bug 3580: a ranking was usable without a server that died with its relay

It came with [the values of labels](../values-of-labels.md), whose entry named it as a cost.

**How it showed.** The only server of the largest of 21 customers died together with its relay. `topk(1, sum by (customer) (sent))` was then usable, and named the second largest.

The time that its fix added is gone again, since [every such server now counts](bug-2030-holders-that-were-never-seen.md#the-rest).

**Cause.** Such a server has no last report, and a profile lists no label with over 16 values. A value passed over every such server, so that a new ranking would be usable in a fleet that always has a dead one.

**Options.**

| option | why not |
| --- | --- |
| Treat a value as an alert is treated. | It would end [2030](bug-2030-holders-that-were-never-seen.md) for rankings. But no question that ranks customers would be usable beside any dead server, which in a large fleet is always. |
| Subtract the new relay's tallies from the old one's again. | That failed whenever the zone or its owner changed. |
| Have each term remember whom it has counted. | A coordinator that began to answer later would give another answer. |
| **Have a last report say since when its server has been silent.** | Chosen. It takes 8 bytes, and goes wherever the report does. |

**Fix.** A server that went silent after the query was put, and has no values for it, may have had any group that its profile does not list. A result over several groups is then not usable.

**Cost.** A relay that is not told an earlier time takes the first beat at which it asked the server. So after a restart of relays and coordinators together, such results are unusable beside any dead holder, until it is retired.
So are they beside one that died together with its relay, even if other servers have all its groups.

One replay of `leeway bench generate w --series --living --sources 2000 --queries 600 --seconds 100 --warmup 40 --seed 3580` had 99.85% of answers usable before and after.

**Tests.** `LostReportsTest.aResultOverManyGroupsIsNotUsableWithoutAServerThatDiedWithItsRelay`.
