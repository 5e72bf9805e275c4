# Bug 4101: a few beats are not bounded long after cuts have healed

**Open.** Of seeds 1 to 150 with `CHURN`, `CUT_REGIONS` and `LONG_FAULTS`, three broke a promise that answers be bounded. Each does so at fb4b3ceaa too, and has taken another path since.

| seed | check | what is known |
| --- | --- | --- |
| 28 | `Recovery` | A server joined and died inside a cut, so only a stand-in's amendment had it. Its retirement was refused, since it had no record, but ended its run at the relay. A third coordinator had the old amendment from a greeting. It was given the zone 14 s after the healing, just before that lapsed, and renewed it. By reading, the seat goes after four beats without a claim. |
| 67 | `Recovery` | 19 s after the last fault, a zone was silent for one beat, though its digest had reached its owner after 0.1 s. Its `Stamp` came after the digest. Not traced further. |
| 37 | `UsableRegion` | An answer between beats was `source_late` inside a cut, and usable. Not traced. |

**A script that did not show it.** A server that joins and dies without the catalog is normally recorded as soon as that is back, and can then be retired. Seed 28 needs the retirement to come between the relay's claims.

## With series

Three of the seeds from 4300 to 4339 fail with `--series --hardship CHURN,CUT_REGIONS`. No answer among them has a wrong value, and none shows a regression. `UnmendedSeedsTest` has a marked test of all three.

| seed | check | at fb4b3ceaa | cause |
| --- | --- | --- | --- |
| 4302 | `GaugesAsSeries` | passes | **The check is wrong.** A group's `reported` has a recorded server, and the answer names a refused run of the same id, whose series may have any labels. The check allows for that only if every roster of the instant has the record. A cut-off region was on an older roster, which lacked it. |
| 4303 | `Recovery` | fails | **As seed 28.** A dead server had only a seat in an amendment, so its retirement removed nothing. The zone then changed owners twice, and each owner counts the beats without a claim afresh. The seat went 21 s after the last fault. |
| 4313 | `TrueUnheardZones`, which is newer | passes | **The check is wrong.** As a cut healed, two coordinators both had evidence of one zone. The first kept its own partial and set aside its peer's, with that one's other zones. The check passes over such a dispute, but knows a coordinator's own zones only from the partials that it sends, and this one had no link yet. |

**The two checks are unchanged,** since they only raise false alarms, and a change needs a second reader and a run of all the seeds.
Seed 4302 passes if `isCountedBesideARun` leaves out the rosters that are older than any which the answer may have used. Giving it the answer's own rosters does not do, and fails seed 8 with `--series`.
For 4313, `HeardZones` would have to count the digests that a coordinator receives as its claims.
