# Rule files load as they are, and one fault pages once

## The problem

Nobody could let Leeway page them. Rules had to be converted by hand. Then 17 of 40 public host rules paged as unknown on a healthy server, and one dead server raised 42 alerts where Prometheus sent four.
Meanwhile `up == 0` did not fire for it, and with a tolerance said clear.

## A rule is only text

`leeway apply` turns each rule into an ordinary query, whose clauses spell out what Prometheus assumes. So a stored query keeps its meaning, and a rule can be read in the console.
An annotation names the rule's file. It is the only mark, and it also chooses Prometheus's way of labelling pages.

Giving every alert its server's labels was the first plan. It would have changed the labels, and perhaps the routes, of pages that people already have, so only rules get them.

| which file put a rule | for | against |
| --- | --- | --- |
| its base name | It survives a new checkout. | Two teams' `rules.yml` prune each other. |
| the path as typed | | The same happens when each is applied from its own folder. |
| **the absolute path, or `--name`** | It prunes nothing of another file. | A file that has moved would page twice. So one with the same base name, and most of the same rules, is refused until it is named. |

Ids by position in the file would have restarted pages whenever a namesake was inserted. A rule takes the id of the registered namesake with its labels and text, then with its labels, then with its text.

## Recording rules

Leeway stores no series, so a recorded name is replaced by its expression. PromQL cannot test the labels of an expression, so the reader's tests move inwards, to the metrics that give each label.
That is wrong through a `topk`, through `or on (...)`, and where a function makes the label, and those are refused.

A name that another file records was refused too, at first. That missed a case (1512): once its expression was written out, nothing showed that a query had read the name. So a recording file that was edited and applied alone left the old expression in force.

| option | outcome |
| --- | --- |
| Note the names that each rule read, and refuse the edit. | It is safe, but a team could not change its file without the files of all its readers. |
| Find the old expression in the readers' texts. | Tests of labels have moved into it, and a reader may have typed the same text itself. |
| Let the catalog hold recorded names. | It needs a new stored format, and a query would no longer be compiled once. |
| **Keep each rule's source in an annotation, and have `apply` write the readers again.** | Files can be applied in any order. It costs about 40 characters and the expression, for each rule. |

The refusal remains for a rule with no source: one that has no room for it, or was put before sources were kept.
The first version looked only at other files' rules. One file of a set with a `--name` had the same fault, so now every rule that stays in the cluster counts.

## The server's labels are in the row

They could have been looked up when a page is sent. But Alertmanager knows a page by its labels. After a retirement and a restart nobody would know them, and the page would stay for a day.
So the row stores them, behind a spare bit of its phase. Older rows read as they are.

## The dead server

| option | outcome |
| --- | --- |
| Make a silent server's `up` 0. | It is untrue: its exporters may be well. |
| Have agents give `leeway_source_up`. | Older agents would be left out of a count without a sign, and a failed input would make it unknown. |
| Rewrite `up{job="db"} == 0` to `leeway_source_up == 0`. | Coordinators do not know `job`. Each team's rule would page for every dead server, and no page would have the label that routes it. |
| **Coordinators make `leeway_source_up` from who was heard. `or silent` asks the relay which targets the server last had.** | The labels are Prometheus's. It costs each such rule one more term, a ranking of `up`. |

A target's waiting row is its memory, so the wait and the page outlast the relay's last values. Where nobody knows a silent server's targets the alert is unknown, and not clear.

A real run then showed `min by (job) (up) == 0` clear beside a dead server, through the default tolerance. A rule on `up` that one server can fire now gets none.
Taking it from all rules on `up` would have been worse: `sum(up) < 3` fires as in Prometheus only over those that reported.

`leeway_source_up` is the one metric whose answer is bounded while a member is silent, since the silence is its value.

## One alert for each cause

The cause is the answer's reason. Three things that seemed simple were not:

- One odd beat has another reason, which would start a second alert. So a cause stands for 15 s.
- The first real run sent two alerts for a dark zone. Alerts that were already overdue for a dead server took the new cause before the zone's own minute was up. They now keep their old cause until then.
- Where coordinators share the alerts, one may see a cause end while another still has it. So there such an alert is left to lapse, which takes four minutes.

A page stands for a day without renewal, which is right for trouble and wrong for a watchdog: `vector(1)` would have gone on saying that alerting works. It now lapses in four minutes.

## Templates

They are written here, in about 700 lines, since they need limits on their steps, their output and their patterns, and Prometheus's functions. `TemplateTest` holds them to what `promtool` printed for the same texts.

## What was measured

`testing/prometheus/rules.py` has four servers, twelve exporters and 18 rules. In its first run, all 18 of Prometheus's pages had a twin with the same labels and summary.

| pages | Leeway's start, after Prometheus's | its end |
| --- | --- | --- |
| two breaches | -0.5 to 1.2 s | 1.1 to 1.5 s; none after their server died |
| a failed exporter, and a failed nginx | 0 to 2.1 s | 0.5 to 1.8 s |
| a bad deploy | 0.5 to 0.8 s | 1.0 to 3.0 s |
| a dead server's three targets | 2.8 to 3.8 s | |

Leeway sent one more, for the pages that the dead server left unknown.

## A `for` whose evidence keeps lapsing

With a gap every few seconds, a `for` never fires (1503). A condition that fails in just those gaps gives the same evidence as one that always holds.
Counting only the beats that were seen would fire for both, and so would break the promise that no beat of the last 10 s is left out. It stays unknown, which pages as such.
