# Shares and eras

Independent tests showed that a window over answers was wrong after plain edits. A ratio divided different times, a new interval emptied a month, and a dead server's page could end.
The earlier tests had constant series and never edited a rule. No option below was built but the one in bold, so the reasons against the others come from reading.

## A ratio is over the same instants

| option | why not, or why |
| --- | --- |
| Start both sides at the later put. | Each side still has its own gaps, and one step in sixty moves `1 - good / all` by a whole budget. A restore would count as a put. |
| Compare checksums of the usable steps, and widen if they differ. | One uneven step leaves a healthy share 1.7% wide for an hour. |
| One hidden query for both sides. | It would drop the steps that are stored. |
| **Leave out of each side the steps that a partner lacks.** | It needs no dates, and covers edits, rollbacks and one-sided gaps alike. |

A closed block keeps one number for each step, with its members and its missing, so a partner is folded without reading it. Its folds are kept by the set of places that they use, which is nearly always all of them.

A wrong guess was that a new side's first two minutes must be left out too. Agents fill a window of up to 15 minutes from their record, so only a longer inner window has to wait.

## No edit erases steps

| option | why not, or why |
| --- | --- |
| Refuse a new interval without `--force`. | The month is still lost when it is forced. |
| Give a subquery under an `else` the id of its written twin. | Stored steps would need converting, and nested windows would need the id in their text. |
| **A new hidden query lists the eras before it.** | No id changes, and one rule covers both causes. Each era is read at its own spacing, as Prometheus would. |

Checking every block in a window's reach was planned, so that any step that exists is read. It was dropped, since a new month would ask each peer about 169 blocks, and a restore now gives back its dates. A rollback after more than 256 steps starts empty.

## Errors in a gap

| option | why not, or why |
| --- | --- |
| Make the agents' own window the default again. | At 1% of servers replaced each minute, agents hold 27% of six hours, and one crash takes a server out for the whole window. |
| Add `or` and the agents' ratio to the alert. | The alert's tolerance would then count every server that crashed within three days. Its text would change, which is an edit. |
| Use a longer inner rate. | It would drop the stored steps, and lag by more. |
| **Take the greater of the steps' mean and the agents' rate, on each side.** | Both are at most the truth. The ratio lies between the two ratios, and stored rules gain it without an edit. |

A wrong guess was that a young agent's partial rate overstates a burst. It is divided by the window's whole length, so it does not.

## A window's page

The plan was to give an alert the terms of its hidden queries, so that the code of plain pages would hold it. That adds terms to every such alert at each beat, and a second set of the missing to each part of paging.
The steps carry what is needed instead, by [a count of the servers without last reports](bugs/bug-5110-a-lost-last-report.md). Carrying the last-heard value itself would hold a page after its living cause had ended, so only the difference that the reports made is carried.
What needs the servers' names [is still open](bugs/bug-5260-clear-without-seeing.md), and the first plan is the one to try for it.

## Not done

- A young ratio can still fire on a short burst. Weighing it by the part of the window that it has seen would keep a steady 10% from paging within three minutes.
- Any tolerance still allows 5% of the steps to be missing, though not the last two.
- `WindowStoriesTest` knows the truth because its share is steady. It has no evaluator of rule files, and no restores.
