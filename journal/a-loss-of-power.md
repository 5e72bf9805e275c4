# A real loss of power, and questions at full size

A killed process leaves its writes in the page cache, so no test on one machine shows that they were synced. These ran on the machines of [the rehearsal over long links](a-thousand-small-machines.md), at `7032c5941`, once each.

## The loss of power

Three machines in three regions each had a catalog member and a coordinator. A fourth had a relay, one agent, and a client that put a new query as soon as the last was acknowledged.
It also read `count_over_time(sum(leeway_source_up)[1h:2s])` from each coordinator. A loss of power killed a machine's processes and dropped all that they had not synced.

| at | what lost power | what followed |
| --- | --- | --- |
| 35 s | one machine, for 3 s | The other two gave the exact count throughout. That one gave it again within 11 s. |
| 65 s | all three at once, for 2 s | The window was usable again within 12 s. It had three steps of doubt, for the 6 s in which nothing ran, and held the true count. |

All 159 acknowledged queries were there at the end, on each coordinator. Each one's history had every beat but those of the outage. This was a small cluster with no other load, and no security.

## Questions of 60,000 servers

During the rehearsal a new question was asked every 10 s, of three coordinators in turn: a rate by region over the whole fleet. Their values were not judged.

All 14 that came before the catalog's outage were usable, through a killed coordinator, a site's cut, the surge and a paused relay. They took 3.4 to 8.1 s, and 4.2 s at the median.
Of the five from then on, one was refused in the outage, two were usable only for some regions during the region's cut, one was refused inside it, and one was shed as it healed.

At a million servers, all 20 were refused, by coordinators that were overloaded or had not joined.
