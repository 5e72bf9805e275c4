# What a late zone costs

**A silent zone's last tallies take about a third of the time and a sixteenth of the garbage. That removes one part of what lateness costs, and does not mend bug 1652.**

## The problem

In a run of 60,000 living servers that collapsed, each coordinator's evaluators took 880 ms and 266 MB a beat. These parts of that followed from late zones and late reports, in ms a beat:

| work | evaluators | the own thread |
| --- | --- | --- |
| copying, encoding and decoding last tallies | 68, and 57 MB | about 34 |
| narrowing pages' lists of the excused | 57 | |
| decoding those lists from the log | 35 | |
| following each alert's missing members (`Absentees`) | 49 | |
| holding tolerances against last reports and profiles | 15 to 90 | |
| widening answers for a late list | 13 | |
| sending changes of last reports | | 9 to 19 |

A zone that is silent for one beat sends its last tallies, and is mostly heard again before anybody reads them. So their limit is one pass over the cells at the owner, and a copy of bytes at each peer.
The relays' profile had no large part that a calm run lacks.

## What changed

- **Last tallies stay encoded** (`LastTallies`). The owner writes each subject's cells once, from the latest beat that has them, and spells each key once. All the threads of a process share the one object.
  A term decodes its own tally when it reads it, and a malformed one counts as none. They are sent at the same moment as before.
- **A list of the excused is a sorted array** (`Excused`). Reading one builds no tree. Narrowing one goes through the list, and no longer through all the missing, whom a late zone makes thousands. Its bytes are the same.
- **Positions are added to a set by runs,** and the set of the missing members' ids starts with room for all.

One replay was profiled before and one after, on a crowded machine. It had 800 servers, 500 queries, three coordinators of five evaluators each, and a relay paused for two steps in every five.

| over the whole replay | ms before | after | MB before | after |
| --- | --- | --- | --- | --- |
| last tallies | 240 | 70 | 68 | 4 |
| lists of the excused | 120 | 100 | 9 | 6 |
| following the missing | 120 | 140 | 9 | 11 |

The samples were of 5 ms, so only the first row shows a gain. The lists of so small a fleet are short, and their gain at full size was not measured. The last row also had two maps that were sized for all zones, which was then undone.
Both replays had 99.45% of their answers usable, and no offence. One answer in 60,000 differed and the traffic moved by 1%, presumably because frames of another size change the simulated links' draws.

## Not done

| idea | why not |
| --- | --- |
| Send last tallies only after two silent beats. | Every tolerant answer would be unusable for one more beat of a true silence. |
| Follow an alert's missing members only once its page is open. | It would know less of those that were lost during its wait, and that decides when a page may end. |
| Admit puts more slowly just after shedding. | See below. It trades against the time to acknowledge a write, and only a full-size run can judge that. |

## What stands in the way

**Each of the three relapses in that run's last 80 s followed a burst of puts.** Puts are refused while their token's queries are shed, so they pile up. When shedding ended, about 110, 175 and 260 were admitted within four seconds, and the answers were late in that beat or within the next three.
`SpareTime` allows for a put by the headroom of a beat at which queries were still shed, and much of a put's cost comes later, in plans, or on the evaluators. That is read from the logs and the code, and was not tested.
The first collapse came at the fleet's first steps, and has another cause.

The rest of a late beat is flat: drafting takes 220 to 390 ms, and none of its parts is large.
