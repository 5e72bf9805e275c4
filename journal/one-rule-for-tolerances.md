# One rule for tolerances

## The problem

Every selected server is a member of a term of series, so 5% of the members can be all the servers that matter. Since [bug 1743](bugs/bug-1743-tolerance-hides-the-holders.md),
a coordinator inferred who those were. It watched each term's counts fall, blamed the servers that had just gone missing, and asked their relays for records. About twenty bugs
each added a case, and a constant, `FEW_KEYS = 16`, guessed whether a label was a pod's. Three stayed open, and each was shown on real processes:

- [2030](bugs/bug-2030-holders-that-were-never-seen.md): a sum of 300 was usable at 100, and `lag > 5` was clear with its only server dead.
- [2352](bugs/bug-2352-only-holder-of-a-group.md): `sum by (app) (req) < 50` was clear without an app's only server.
- [2723](bugs/bug-2723-new-holders-are-not-counted.md): a deploy left a rate usable at a third.

A generated test, `RandomTolerancesTest`, was written first from the rule in the manual. The old code failed 28 of its 30 seeds.

## The decision

Two facts are now kept, and nothing is inferred: each server's profile, and each missing server's last report. [The rule](../docs/queries.md#the-rule-for-tolerances) is a function of
those and of one instant's results. `ToleranceRule`, `HolderCount` and `ShortGroups` replace `Holders`, `LostSeries`, `RecordedSeries`, `DepletedGroups`, `Dilution` and `Lineage`.

| question | chosen | rejected |
| --- | --- | --- |
| Who counts the holders? | The coordinator that answers. It counts the missing ones, and then the others zone by zone only until the tolerance holds. A term of one value whose own count already suffices looks nothing up. | Two counts in each partial, as first designed. A silent zone has no partial, so the lookup was needed anyway. |
| Is a high alert clear without a group's only server, if it fails both as last reported and at 0? | No. The group is unknown whatever the condition. | The old exception. It left `max by (app) (lag) > 5` clear with a service dead, while `max(lag{app="db"}) > 5` was unknown. |
| Which groups of the answer does a short group of a term spoil? | Those that have its labels. All others are tried as last reported and as gone. | Following labels through each `label_replace` and join (`Lineage`). The two trials passed all of its tests. |
| What of `sum by (job) (max by (job, pod) (x))`? | The passing label is left out, so the job is the group, and each pod counts as a server. | Holders alone, as first designed. A job with two of three servers dead was then usable, which `HoldersOfGroupsTest` forbids. |
| Is a new server a holder before its profile is in the catalog? | Yes, while its agent says that it is filling a window of the term. | No, as first designed. A busy zone writes its profiles once in 30 s, which would leave 2723 open for that long at every other coordinator. To count every new server would leave rare metrics unusable in a living fleet. |

## Measured

The three reproductions are clean on real processes. The generated test catches five planted bugs, of which one only makes the rule too strict.

Each figure is of one `leeway replay` of `leeway bench generate w --series --living`, with the options shown, on a busy machine. None had an offence. The new code also has the profiles and the last reports.

| options | usable at `295e4b20d` | usable now | a coordinator's mean beat, before and now |
| --- | --- | --- | --- |
| `--sources 3000 --queries 1000 --seconds 100`, before rankings were weighed | 99.66% | 99.64% | 121 and 116 ms |
| `--sources 12000 --queries 600 --seed 44014 --seconds 45 --warmup 40`, nearly all in the surge | 99.70% | 99.72% | 133 and 138 ms |
| `--sources 8000 --queries 800 --seed 7 --seconds 135 --warmup 40` | 99.75%, and 99.80% when calm | 99.74%, and 99.79% when calm | not taken |

**Neither version reaches 99.9% here.** In the last run, 178 answers after the warm-up were not usable:

- The rule refused 8. They were of two rankings of customers, in a rack of 25 servers and a pool of 186, which each had a short group that could change the result.
- 8 were the first answers of new queries.
- 162 were tolerated, and too wide or without a `reported`. Most were of ratios, which were 98.6% usable in both versions. A ratio has no `reported` while a server has
  answered one side and is missing from the other. Which servers those were was not traced. The likely ones are new servers, whose two windows fill at different beats.

The cost of a draft while members are missing was not timed by itself.

## Wrong guesses

- A term with no missing holder was first passed over without reading its last reports. But an agent that restarts while its input is down may list no metrics, and
  `tolerance-of-recorded-holders.test` failed. Last reports now count whatever the profile says.
- Three of the generated test's first failures on the new code were the judge's. It took a failed exporter of another metric for a missing member, and lacked the rule that no tolerance
  clears an alert on each series over an exporter that stays down.
- Rankings first went by the least number of servers that a group surely had. But a ranking's relays say only "at least one", so with 5 of 30 servers missing and 20% tolerated,
  all 301 groups were short and the ranking was unusable. And a group that had fallen under its ceiling was passed over, so a ranking was usable without a third of its true leader.
  Such a group's servers are now weighed by value, against its ceiling if it has not been fetched, and the ranking must be the same with the group anywhere under that ceiling.
- Every term with no reporting member was first taken to be short, so that the others could decide alone. That gave `0 / x` a value over servers of which none had reported.
  The scripts passed, and `HardshipTest` failed `Containment`. Only a formula that has a result without the term is now tried so.
- The rule does not replace `Unjudged`. That asks for how long a living server has failed, which is in neither fact. `OwnGroups` stays too, since it ends a page with no last report at all.

## What is left

A server with no last report counted only among holders, until profiles had [the values of labels](values-of-labels.md).

## Tried by someone else

These ran on real processes, with two coordinators, two zones of two relays, and one daemon of version 11.

| case | outcome |
| --- | --- |
| A relay is killed, and its partner takes over | Held. No answer missed a server. |
| A lone service dies with its relays | **Broke,** and is mostly mended ([3220](bugs/bug-3220-server-dies-with-its-relay.md)). |
| A histogram by app, with a site cut off | **Broke** at the coordinator that did not own the site, and is mended ([3224](bugs/bug-3224-silent-zones-histograms.md)). |
| `topk`, `bottomk`, `without` and a histogram by pod, with a site cut off or two servers dead | Held, also where the dead agent was of version 11. |
| A deploy in a zone that had used up its writes of profiles, read at both coordinators | Held. The rate was not usable until the windows had filled. |
| `absent` after a restart of everything, and maintenance that begins in a failover | Held. |
| A restore while agents are connected | Held, but for an `absent` of a label ([3221](bugs/bug-3221-absent-of-a-label-pages-in-maintenance.md)). |

Two more risks that the authors had named were shown in the simulation, and stay open: [3222](bugs/bug-3222-partner-of-a-few-agents.md) and [3223](bugs/bug-3223-fallbacks-are-not-admitted.md).
