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

A sender that is moved to another server while at fault holds its page for a day, and now does so for aggregates too. After a restart, any sender of the same metric passes for the dead one.
A group that borrows series from servers without its label is not asked, and nor is a page that names nobody if every coordinator restarted before it could.

## Attempts to break it

Four real agents took StatsD, with `forget_after` at 15 s, under five forms of rule.

| case | outcome |
| --- | --- |
| The pod at fault is replaced on its server. | Every page ended. |
| It is replaced on another server. | **Every page stayed open,** which is [bug 3241](bugs/bug-3241-moved-sender-holds-its-pages.md). |
| `source forget`, before or after the agent has forgotten the sender. | The pages ended within 8 s. |
| Its agent is of version 11. | `source forget` says that the agent is too old. Only the page of the rule on each series outlasts the sender. |
