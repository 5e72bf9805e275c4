# A page outlasts its sender

## The problem

Neither StatsD nor OTLP says that a sender has ended, so an agent forgets one after five minutes of silence. The page of a sender that died at fault then ended (2348, 2792).

The first remedy analysed each condition: which parts are tested, which tests are ceilings, which parts are shares, which labels may differ. It took 520 lines and six more bugs
(2600, 2680, 2751, 2753, 2790, 2791). It still covered only conditions that one agent judges, and ended with that agent.

## The rule

**A forgotten series keeps its last value, and the expression is evaluated again with it.** Only leaves have state, so `ForgottenSeries` adds those series to each leaf, and `WithForgotten`
computes the nodes above them as usual. An idle total is kept with no events.

Every case of the analysis follows. A share of no events is NaN, so it ends. A share whose successes stopped is 0, so it stays. A guard that recovers ends the page, since living series count
as they are now. The tests of the old analysis passed unchanged at the first run, but for the one under wrong guesses.

## How a coordinator learns of it

A condition on each series lists its doubtful series in each report, as before. For any other rule only the coordinator knows the threshold.

| option | outcome |
| --- | --- |
| Never forget. | Each pod that moves leaves its server unknown for good, and old tags fill the limits. |
| Count the server as it last reported with that sender. | Not built. That report also has the living senders' values, so a harmless death would hold their pages for a day, as in 2750. |
| Send the forgotten values along with the last reports. | Not built. An agent does not know which expressions have pages. At an estimated 10 kB for a day's pods, 60,000 servers would put 600 MB on each coordinator. |
| Have the agent keep the metric unknown while a page is open. | Not built. The server's living senders could not page meanwhile. |
| **Ask the agent, when a page is about to end.** | It costs nothing unless a server of that page has been missing since it opened, which every forgetting begins with. |

The request travels as a replay's does, so relays needed no change, and an agent of version 11 replies that it has nothing. The agent gives what the series add to the outermost aggregate, and the
coordinator counts that as one more server. The reply arrives within the beat, and the answer is then offered again, so a page that may end does so no later than before.

Pages by a label of series name no server. To ask only named servers would have lost those, so they ask every server whose value was unknown, and then name those that hold them. The names are
also how a restarted coordinator knows whom to ask.

## Across a restart of the agent

Values are not saved, since a sender may die in the same reboot. The agent saves only which metrics were pushed, and replies "unknown" until it hears a sender of that metric or job. StatsD's
totals are left out, or a reboot that mended some errors would hold their page for a day.

## Wrong guesses

- A successor was at first any process that started shortly before the silence. One that starts early in a long fault counts too (`SuccessionTest`), so that is now judged from when the trouble began.
- Once a page named the server that held it, that server was no longer among those to ask, since it had not been named while it was missing. 14 of 18 forms of rule failed.

## What it costs

A leaf with pushed series keeps a copy of their values. The second evaluation runs only while a series is in doubt, or when a coordinator asks. Neither has been timed.

After a restart, any sender of the same metric passes for the dead one.

## A successor on another server

A pod at fault that a deploy moved held its pages for a day ([3241](bugs/bug-3241-moved-sender-holds-its-pages.md)).

| option | outcome |
| --- | --- |
| Reports and digests carry the time of each term's newest sender. | Not built. It costs every calm beat, and in a living fleet some pod is always new, so every dead sender's page would end at once. |
| Register a `count` of the series when a page opens. | Not built. The count from before the silence would be lost at each failover. |
| **While a page is held, ask the members that have the job how many senders they have gained.** | A pod that replaces a third adds nothing to the sum. It takes up to 50 requests a second, shared with the replays of open pages. |

Senders are counted and not series, since a healthy successor has no series for the errors that its predecessor had. The holder is then told to give the sender up, so the page ends by the usual path at every coordinator.

Two first guesses were wrong. A missing member counted as one lost sender, but it may have lost several, so it now ends the search. And every server counted a sender that had died young as lost, which held a page for a healthy pod
that had merely come and gone. Only the holder now does.

As first built, the count [took three kinds of ordinary move for a successor](bugs/bug-3660-a-deploy-ends-a-dead-senders-page.md). Some [cannot be told from one](bugs/bug-3661-another-apps-sender-is-a-successor.md).

In one run of `testing/prometheus/inputs.py`, with real agents and a `forget_after` of 10 s, three forms of rule kept their pages through the pod's death and another's replacement. They ended 22 s after its own replacement began on the other server.

## Pages that name nobody

Such a page asked only the servers that this coordinator had seen unknown ([3080](bugs/bug-3080-nameless-page-of-a-dead-sender.md)). `TrueSenders` judges pages by its own record of pods that move, fail and die, while coordinators and relays restart.
It failed 22 of its first 60 seeds, and reading its traces showed three faults that no scripted test had:

| fault | remedy |
| --- | --- |
| One coordinator that had missed the silence ended the page, before the others could name its server. | After a missed beat it asks each member whose profile says that it is pushed the metric. |
| Once another had named the server, that coordinator did not ask it, since it had not seen it missing. | It asks the named too. |
| Servers whose healthy senders had ended were named as well, and a page has room for five. | Only those that hold the page by themselves are named, if any do. |

All of 80 seeds then passed. A server that only restarts is asked too. Its agent now saves its senders' labels, so that a lost sender holds no page of another group.

## Attempts to break it

Four real agents took StatsD, with `forget_after` at 15 s, under five forms of rule.

| case | outcome |
| --- | --- |
| The pod at fault is replaced on its server. | Every page ended. |
| It is replaced on another server. | **Every page stayed open,** which was [bug 3241](bugs/bug-3241-moved-sender-holds-its-pages.md). |
| `source forget`, before or after the agent has forgotten the sender. | The pages ended within 8 s. |
| Its agent is of version 11. | `source forget` says that the agent is too old. Only the page of the rule on each series outlasts the sender. |
