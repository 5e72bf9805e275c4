# Less work for an answer

**With 2,500 servers, the evaluators take 28% less time and make 28% less garbage. A late cluster no longer answers a query again for each late report.** The aim was half the time and a fifth of
the garbage, and neither was reached.

## The problem

With 60,000 living servers and 6,000 queries, each coordinator's evaluators spent 350 ms and 150 MB a beat on about 2,000 answers, which have some 6,500 groups. At
[2 µs a group](cheaper-answers.md) and a few µs for each answer, the limit is about 20 ms. On slower machines, where reports trickled in late, they spent 1,560 ms.

The work was counted with a temporary patch, in a replay of 2,500 servers and 3,000 queries over 44 beats:

| | count |
| --- | --- |
| answers drafted, and drafted again for the same instant | 215,000 and 2,000 |
| reviews of pages after an answer, and after a write | 113,000 and 52,000 |
| rows proposed | 18,700 |
| those that only said how far a wait had come | 12,600 |
| those that only shortened a page's list of the excused, or its count of members | 2,200 |
| those that opened, closed or ended a page | 2,000 |
| groups that early probes evaluated, and found worth a probe | 17,800 and 172 |

A wait is recorded at each sixteenth of it, which for `for 10s` is every beat. Every coordinator follows a wait, so each proposed the same row, and each copy had every coordinator review the alert again.

## What changed

    ./leeway bench generate w --series --living --sources 2500 --queries 2500 --seconds 80 --seed 5
    ./leeway replay --workload w --coordinators 4 --evaluators 2

The old code and the new were each profiled once, at the same time and on the same four cores of a crowded machine. The changes were not measured apart, so each row is the code that one of them changed.
Both runs had 99.71% of their answers usable. Neither had an offence. The new one came before `Improvements`. Few servers are missing in so small a fleet, so last reports count for less than at full size.

| | seconds before | after | MB before | after |
| --- | --- | --- | --- | --- |
| all of the evaluators' polls | 67.1 | 48.4 | 6,644 | 4,794 |
| reviews after a write | 4.5 | 0.6 | 533 | 27 |
| reviews after an answer | 7.5 | 4.9 | 718 | 327 |
| applying writes of pages | 2.3 | 1.0 | 193 | 73 |
| verdicts | 8.5 | 4.6 | 691 | 312 |
| tolerances of series | 4.4 | 2.9 | 423 | 240 |
| formulas | 6.6 | 4.5 | 1,081 | 970 |
| early probes | 2.3 | 1.6 | 199 | 164 |
| tuning, which was the same code | 6.5 | 6.7 | 772 | 782 |

- **One coordinator records a wait.** The first in the catalog's order writes the progress at once. The others write it after 300 ms, if it is still not there, so a wait is recorded within the same beat even if the first is dead. Failures, firings and ends are written at once by all, as before.
- **A write causes a review only if it changed the rows** (`Pages.Edition`), or found no room. Progress causes none. A write that has lost to it does, when it comes back from the log.
- **A group's labels keep their hash and their name** (`LabelMap`). Pages and their ends are found by hash, and an alert whose groups are just those of its members finds each row directly.
- **A histogram without groups is a term of one value.** If enough servers report it, no profile or last report is read. It also no longer loses its tolerance while one last report is on its way.
- **A zone's last reports are an array,** in the order of the ids' hashes, so a change copies it without reading them. Copying a map was 50 ms a beat in the first minute at full size. A zone whose missing servers are the same keeps its losses.
- **Early probes pass over a group** whose missing members leave its value open, unless its reported value is too wide. Streams on the path of every group became loops.
- **Late evidence is gathered** (`Improvements`). A query that has been answered is answered again at once only if it may become usable, or now lacks nobody. Otherwise it waits until 100 ms after the deadline, and from then on for 400 ms.
  An answer that only a late zone's list holds back is not drafted again for each other zone.
  In `TricklingReportsTest`, three late reports cause one more answer instead of three. The price is that a late report which turns a tolerant alert's verdict counts up to a second later, and [at first it could be lost](bugs/bug-7130-a-late-report-never-counted.md). A replay has few late reports, so the gain in time was not measured.

## Not done

| idea | why not |
| --- | --- |
| Record a wait less often. | The manual promises a sixteenth. |
| Do not excuse servers that are warming up, so that a list shrinks less often. | Lists only shrink. A server that goes on to fail for good would then keep its page open. |
| Leave all rewrites of an open row to one coordinator. | A tolerant alert is unknown until its row is written, so the others' clients would wait for the slowest. |
| Keep each missing server's decoded last values. | A third of the missing change at each beat, and a crowd would take hundreds of megabytes. |
| Send the answers before tuning their terms. | By the profile it would gain 2 to 4 ms of an age of 630. |

## What stands in the way

The first guess was that answers were drafted several times. In a calm cluster they are not. What is left is flat: no line of the project's code is over 2% of answering, and most of the hottest are the first read of some object.
With 240,000 servers of gauges and 50,000 queries (one run of `time-beats`), a quarter of answering is merging and completing the terms, and a twelfth is the queue. Nothing that was changed helps gauges much.

An alert with a `for` and a row is answered by every coordinator, so alerts were half of the drafts though under a third of the queries. Halving the rest needs the flat program that [cheaper-answers](cheaper-answers.md) describes.
