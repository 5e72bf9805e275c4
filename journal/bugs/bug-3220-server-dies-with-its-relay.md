# Bug 3220: a server that went missing together with its relay counted for no group

Found on real processes, while trying the authors' fear that living servers lack a last report at a takeover. It is mended by [the values of labels](../values-of-labels.md), but for what remains of [2030](bug-2030-holders-that-were-never-seen.md). What follows tells of the first fix, which is deleted.

**How it showed.** The only server of `db` died with both relays of its zone, and the coordinator lived. Once a relay was back, `sum by (app) (req) < 50` was clear, and
`max(sum by (app) (req)) < 800` paged on 600, for as long as the server was dead. At `295e4b20d` both were unknown. A relay often runs on a server, so one death can do this.

The feared case is the same bug. In 44 simulated takeovers, living servers were never missing from a heard zone. One whose packets were lost for 2 s at a takeover made the rule fire for a beat.

**Cause.** A last report is made by the relay that heard the server, once it misses it. A relay that dies first makes none. `RandomTolerancesTest` never stops a server and a relay at once.

**Options.**

| option | why not |
| --- | --- |
| Take such a server to have had any group | The death of one relay's host would leave every grouped query of its metrics unusable until it was retired. |
| Keep the zone's last tally at every coordinator | A peer does not have the zone's new tally, so it could see only groups that have no server left anywhere. |
| **Have the owner subtract the new tally from the old** | Chosen. Counts of servers are exact in both. |

**Fix.** `LostReportFinder` keeps each subject's difference while its servers give no value, and lets it only shrink, so that a series which goes later is not blamed on them.
It serves only tolerances, so it can take `act_on` or a verdict away, and ends no page. A takeover at which everyone is heard costs one look at each subject, and sends nothing. It was not timed at full size.

**What is left.** Tallies of different members cannot be compared. So the difference is lacking if the zone's roster changes before the new relay's first tally, and is dropped if one of its servers returns or is retired after such a change.
It also goes with the zone's owner. Of a histogram, only a group that the zone has wholly lost is seen.

**Tests.** `LostReportsTest`, all of which passes with profiles alone.
