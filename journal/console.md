# The console

**Problem.** A dashboard is where "never silently wrong" is easiest to break: a page that stops hearing from its
server goes on showing the last number. It must also stay quick with 5,000 queries, and need no build step.

## Drawn from the data, five times a second

Updating the page when an event comes leaves it stale when none does. So every view is a function of the data and the
time, and is run every 200 ms. An answer is drawn only if it will outlive the next drawing. A small function patches the
differences into the page, so text can be selected and buttons pressed. A framework would have meant a build step or
a vendored copy, for that one function.

Expiry is judged by the coordinator's clock. Heartbeats carry it, but one that was delayed makes the time seem earlier,
which is the unsafe side. The `Leeway-Now-Us` of a reply, plus all the time since its request left, errs late.

## Only what is in view

Watching all of 5,000 queries is 2,800 events a second for each open tab. The list draws about twenty rows and
watches those, reopening the stream when scrolling pauses. Filtering by status then needs what the page has not watched,
hence `/v1/unbounded`, which is asked only while a filter is on.

Measured once, in headless Chromium on a busy machine, with 5,005 queries on 6,000 sources: the first answers were on the
screen 1.3 s after asking for the page, the page's thread was 7% busy at rest with a 7 MB heap, and scrolling 300 px a
frame took 17 ms a frame at the median and 26 ms at the 99th percentile.

## Alerts: a list that is asked for, and states that are streamed

The page must know which of thousands of alerts are not clear, and since when. Two simpler ways fail:

- **Watch every alert and remember in the page.** A tab that was just opened would not know since when, and would get every clear answer too.
- **Only ask `/v1/alerts`.** An answer expires 3 s after its timestamp, and the next is for 1.8 s later and takes some tenths of a second to make.
  Asking once a second would leave the page blank for part of each beat, or showing expired values.

So the coordinator remembers when each group began to fire (`AlertOnsets`), the page asks for the list once a second, and it watches
the queries that are listed. State and value come from the stream, under the same rule as everywhere. Annotations and servers come from the list. They are
shown only while the stream agrees on the state, and with their own time.

## Charts are uPlot's

The hand-made charts could not draw groups together, and had no way to grow. uPlot draws on a canvas, has no dependencies, and sets no markup
or inline style sheet, so the content security policy is unchanged. It comes as a WebJar, so there is still no build step and no copy in the repository.
One custom element takes a plain model and owns the plot. Views therefore stay functions of the data, and even sparklines are the same chart.

It saved no code: the wrapper and its axes are longer than the frame and scales that they replace. A canvas also has no elements for a test to find,
so the tests look for each mark's colour in a screenshot.

At most eight groups are drawn, since more colours cannot be told apart and each costs a request for its history. A group keeps its colour while it is drawn.

Measured once each, for 6 s, in headless Chromium on an overloaded machine. The cluster was `./leeway up --sources 1200` with 5,014 queries, of which 504 were alerts and about
350 fired. "Busy" is the CPU time of the page's thread, from Chromium's `Performance.getMetrics`.

| page | queries watched | first answer after | busy |
| --- | --- | --- | --- |
| the list, with the hand-made charts | 16 | 0.9 s | 8% |
| the list, with uPlot | 16 | 1.3 s | 10% |
| alerts, 100 listed | 100 | 1.0 s | 18% |
| a board of 24 | 24 | 1.1 s | 15% |

The last three rows had their files served by the test driver, so the times to the first answer do not compare exactly.

## Calm must be on record

A trial of the console as if during an incident found six kinds of fault. `fleet.test.js` tests them on `leeway up` with 1,100 servers.

| fault | cause | now |
| --- | --- | --- |
| "None in this window" with no history, a false start, an outage pushed out by spikes | Stretches began at the first answer in the window, and shared 30 places with spikes. | Stretches cover all time: the one before the first answer is a gap with no start. They are cut from the whole record, and only spikes are limited. |
| No badge in the top bar when the alerts could not be read | A failed request looked like a count of zero. | It says "not known". |
| "And 10 more" led nowhere | The catalog keeps ten names for a page. | `/v1/alerts` gives a question that lists them, narrowed to the group. |
| Search missed groups | The page watches only the queries in view. | `/v1/groups` searches the coordinator's answers. |
| Completion was empty for 7 s | Names come from a question to the fleet, which began at the first key. | They are asked for on focus, declared metrics are offered at once, and Tab waits. |
| A looser bound cost more | See below. | No estimate is shown for such queries. |

Three questions could list the servers at fault. Each was asked once of 300 servers, of which 299 were alive and at fault:

| question | gave | verdict |
| --- | --- | --- |
| `topk(100, x > 5)` | 100 servers | used where no test tells the guilty from the rest, as in a mean |
| `max by (instance) (x > 5)` | 300 groups, one for each selected server | a fleet of over 1,000 has too many groups, however few are at fault |
| `max by (server) (label_replace(x > 5, "server", "$1", "instance", "(.*)"))` | 299 groups | chosen, since only those at fault make groups |

Longer lists in the catalog were not tried: every change of a list is a write, and a question costs nothing until someone looks.

The estimate for `max(error_rate)` gave 0.10 to 0.60 reports a second for one bound within 12 s. Another run gave 0.890, 0.811, 0.814 and 0.371 for bounds of 0.5, 1, 2.5 and 5.
The model prices a server by its distance from the leader at one instant, and doubles its price when a looser bound takes it in.
Taking the least of the tighter bounds' costs would hide the rise and leave the figure as unsteady. [It is also too low](explain.md) for a max, so the console leaves it out.

The first guess about `offset 10m` was a fault of questions. But a daemon answered new offsets of 10 to 25 s from its record, in 2.3 s.
It does not in `console.test.js`, whose agents wait out a `max_silence` of 15 minutes, and that first looked like a second fault. The simulated fleet uses the library, which keeps none
until it is given an expression, so the page's promise was what was false.

Once, just after the fleet had enrolled, `/v1/sources` listed about a twentieth of the servers that an answer had already counted. That was not seen again or traced.
The list may share a survey that began earlier. The tests now wait for both counts.

[What is left](bugs/bug-3280-limits-of-the-console.md) has its own entry.

## What it does not do

- **Fail over.** That needs cross-origin requests, and a policy that names every coordinator. It links to the others.
- **Add up the cluster's traffic.** Coordinators would have to tell each other their counters. Each shows its own against
  its own sources, and zones are balanced, so the shares are alike.

## Wrong guesses

- Two significant digits of margin seemed enough. Rounded outwards, a bounded `within 0.05` then read "± 0.051".
  Answers are now shown to a hundredth of their bound.
- The traffic chart began linear. With reports at 0.35% and the floor at 11% of streaming, two lines lay on the axis.
- A bug in one view left the rest of the page standing with old answers on it. A drawing that fails now hides them all.
- Alerts were first listed newest first, 100 in all. With 350 firing, the top of the page was alerts that came and went with each beat, and no unknown one
  was listed. Now the oldest come first, the limit is for each state, and there is a search.
- A chart's scale fitted every interval over the servers that reported. One beat with most zones missing flattened two minutes of answers.
- uPlot silently draws nothing on a scale that spans less than 1e-16. The test with a noise of 1e-30 caught it.
- A server that never moves is never passed on again, so the coordinator never learns its noise. It gets no dot.
