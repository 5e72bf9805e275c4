# Journal

One file for each key decision: the problem and how we knew, the options with their numbers, the choice, and the wrong
guesses. The numbers are those of the day; [../docs/benchmarks.md](../docs/benchmarks.md) has the present ones. A command in an entry
repeats its measurement on today's code, unless the entry names a commit to check out.

Unless a file says otherwise, traffic is in percent of streaming. `kestrel`, `noisy`, `storm`, `churn`, `planet` and `weathered` are
the reference workloads, with 60,000 sources. The *referee* is a judge written outside the project, and an *offence* is a broken
promise. Other words are in the [glossary](../docs/glossary.md). Older entries speak of *the deadline* when it was a fixed 550 ms after the beat.

Entries that [cells](cells.md) supersedes describe the code at `4751128b`, and their commands need it checked out. They speak of *ticks*, the integers in which
gauges were held, and of *pools*, a sum's members in one zone. [../docs/internals/allocation.md](../docs/internals/allocation.md) says how width is allocated today.

An entry with no command was decided by argument, or measured with a temporary patch or script that was not kept. A command that names
`../shared` needs the reference workloads and the referee, which are kept beside the checkout. A review or a test is called *independent* if
it was made apart from the work on the code that it checks.

## Begin here

These explain today's design.

1. [Cells](cells.md): one pipeline for gauges and series.
2. [Readings in every report](readings-in-every-report.md): why filters are at the relay.
3. [Trusted code](trusted-code.md): why a mistake in allocation cannot give a wrong answer.
4. [Who counts](who-counts.md): membership in a fleet that changes.
5. [Time is proved](time-is-proved.md): what dates a reading.
6. [Late is not lost](late-is-not-lost.md): stalls and overload.
7. [Pages](pages.md): one durable row for each.
8. [The flat data path](flat-data-path.md): how values are held.
9. [Sharing the queries](sharing-the-queries.md): how coordinators divide the work.
10. [The catalog's log](catalog-log.md): what is durable.
11. [Agents remember](agents-remember.md): windows, checkpoints and questions.

## Saving messages

| entry | decision |
| --- | --- |
| [cells](cells.md) | Gauges and series share one pipeline, in which a relay filters one number for each key of each group. |
| [one-stretch](one-stretch.md) | A sum's keys have weights that all zones share, and each subject buys one number. A formula's width goes to its noisier terms. |
| [steps](steps.md) | Values go as steps from what both ends hold, under a checksum. Probes are spaced out, and a report fits one datagram. |
| [forecasts](forecasts.md) | A relay lays a sum's new filter where it expects the value to go. |
| [where-reports-go](where-reports-go.md) | Maxes, heartbeats, estimates and probes of quantiles each gave up a few reports. No setting for sums did. |
| [readings-in-every-report](readings-in-every-report.md) | Every report carries the exact value, so probes and relays' filters need nothing more from agents. |
| [pooled-slack](pooled-slack.md) | A relay checks a sum's members together, and not each in its own filter. *Superseded by cells, which keeps no centre for each source.* |
| [group-reports](group-reports.md) | A relay can report a group's subtotal, max or min as one value. *Superseded by cells, in which it always does.* |
| [ceilings](ceilings.md) | A max sets its ceilings by the lowest of its last six answers. *Superseded by the bands of cells, and by one-filter.* |
| [quantiles](quantiles.md) | Partials count interval ends on a grid, and only members near the quantile get narrow filters. *Superseded by cells, which count members in bins.* |
| [histogram-quantiles](histogram-quantiles.md) | A histogram's quantile is Prometheus's number, and relays filter the rank that remains at each edge near it. |
| [sharing-between-coordinators](sharing-between-coordinators.md) | In a small cluster every coordinator gets every partial. They share a sum's width by their noise. |
| [sharing-the-queries](sharing-the-queries.md) | In a large cluster a coordinator answers its share and what its clients want, with no extra hop. |
| [cost-of-answers](cost-of-answers.md) | Many queries are shared at any size, an alert has two answerers, and rankings work in arrays. |
| [many-queries](many-queries.md) | Enrolment and confirmations no longer flood the catalog, and members are listed only when asked for. 240,000 sources with 50,000 queries still do not fit. |
| [estimates](estimates.md) | Estimates follow the truth between beats, within a budget of messages. *They were off by default until one-budget.* |
| [series-through-the-cluster](series-through-the-cluster.md) | Relays combine server expressions for each group at every beat, with no filters, and list only the keys that may lead a ranking. *Superseded by cells, which filters them.* |
| [one-filter](one-filter.md) | A gauge has one filter at its source, which serves estimates and notices over the layout of cells. |
| [one-budget](one-budget.md) | Moves, alarms and polls share one budget, a relay pauses a burst, and estimates are on by default. |
| [slack-that-is-used](slack-that-is-used.md) | A pool is charged only for the slack that it is expected to use, and groups report their noise. *Cells keeps the charge, and measures noise at the coordinator.* |
| [rivals](rivals.md) | Rival algorithms and Prometheus are compared only after being tuned in their favour. *Cells removed the rival allocators from the cluster.* |

## What an answer means

| entry | decision |
| --- | --- |
| [who-counts](who-counts.md) | A record names one run of an agent, and each digest lists the runs that the roster does not describe. |
| [one-rule-for-tolerances](one-rule-for-tolerances.md) | A tolerance holds among members, holders and each group's servers. Profiles and last reports say who those are, so nothing is guessed. |
| [trusted-code](trusted-code.md) | Policy code only proposes, and one small class at each tier makes the claim. *Cells keeps the rule, with other classes.* |
| [lapsed-leases](lapsed-leases.md) | A report that comes after its lease does not count, and a change of the lease pauses answers. *The first half is replaced by late-is-not-lost.* |
| [late-is-not-lost](late-is-not-lost.md) | A late report is evidence, and its answers stay widened. A region that is cut off is told of its own servers. |
| [three-seeds](three-seeds.md) | Seeds that had failed are traced at the commits where they did. |
| [missing-members](missing-members.md) | A missing server costs only its own range, and a query may tolerate some. |
| [planned-absence](planned-absence.md) | Maintenance ends at a stated beat, automatic retirement is capped, and an inventory can only add members. |
| [absent-metrics](absent-metrics.md) | A source is a member only for the metrics that it has had. |
| [series-on-agents](series-on-agents.md) | An agent evaluates expressions at each scrape, keeps at most 66 rows of a window, and says unknown rather than give a part of a metric. *Its running totals were replaced by exact-agent.* |
| [exact-agent](exact-agent.md) | The agent calculates in intervals, a wild sample leaves no trace in its windows, and one fuzzer holds it to an exact reference. |
| [agent-memory](agent-memory.md) | Exact arithmetic cost the fleet its time through the collector, so series share their server's labels and exact values keep one end. |
| [a-smaller-agent](a-smaller-agent.md) | The daemon does without the parser of the command line. A class archive did not pay. |
| [five-hundred-machines](five-hundred-machines.md) | On 500 machines no answer was wrong, but one starved coordinator held the whole cluster back. |
| [a-loss-of-power](a-loss-of-power.md) | Acknowledged puts and steps outlasted a real loss of power, and questions of 60,000 servers took about 4 s. |
| [the-shape-of-the-agent](the-shape-of-the-agent.md) | The agent's series are four packages in layers, and keep their second evaluator. |
| [split-collections](split-collections.md) | An OTLP collection is used once its requests have stopped, and a series that it leaves out is awaited. *Superseded by otlp-without-guesses.* |
| [flat-programs](flat-programs.md) | While its series stay the same, an agent runs its expressions as a flat program. Those whose metrics it lacks sleep. |
| [agents-from-the-first-second](agents-from-the-first-second.md) | Programs run while windows fill, an order changes only what it names, and an agent prefetches its state. |
| [first-scrapes-and-drafts](first-scrapes-and-drafts.md) | An agent sets up a new input's rates over several scrapes, and encodes its report before the beat. |
| [agents-remember](agents-remember.md) | An agent records its scrapes without loss and plays them to a new window. A checkpoint is that recording, and a restart is a gap in it. |
| [flat-agent](flat-agent.md) | An agent's results go to the wire as rows, and a window with matchers borrows from the one over its whole metric. What is left is cache misses. |
| [agent-budgets](agent-budgets.md) | An agent suspends the expression that takes too much memory or work, and not the selector that it shares. |
| [values-outside-the-range](values-outside-the-range.md) | A reported value counts as it is, even outside its declared range. *Since cells, only an infinite one opens an interval.* |
| [binary-ticks](binary-ticks.md) | A tick is a power of two, so whole numbers are exact. *Superseded by cells, whose values are doubles.* |
| [groups-and-alerts](groups-and-alerts.md) | One answer holds all of a query's groups, and an alert is unknown if a beat was not seen. |
| [unknown-labels](unknown-labels.md) | A selector that matches nothing is accepted with a warning. |
| [formulas](formulas.md) | A query is terms and one formula of intervals over them, with three-valued presence of groups. |
| [server-or-series-labels](server-or-series-labels.md) | A label is a server's if most servers have it when the query is put. Replaced by [compiled-once](compiled-once.md). |
| [compiled-once](compiled-once.md) | What a query asks of a server follows from that server's own record. |
| [windows-through-changes](windows-through-changes.md) | Agents keep their windows under new labels, and fill them in maintenance. |
| [unusable-answers-of-a-living-fleet](unusable-answers-of-a-living-fleet.md) | A relabelled agent evaluates its new expressions at once. The other unusable answers come from readings that end at a beat. |
| [two-readings](two-readings.md) | A window's interval holds both readings of a counter that appears or slips, and of the scaling of `increase`. Samples keep their own timestamps. |
| [one-doubt-for-a-page](one-doubt-for-a-page.md) | Agents cancel the doubt about a reading's time, and report the differences that ties and high quantiles need. |
| [empty-and-nan](empty-and-nan.md) | A count of none decides no comparison, and a NaN travels beyond all numbers. |
| [open-labels](open-labels.md) | Labels that a query does not name are packed into one key, so `without` and matching across servers need nothing of relays. |
| [partial-windows](partial-windows.md) | A relay tells an agent that its id is new, and one more term counts the partial members. |
| [promql-fuzzer](promql-fuzzer.md) | Random queries are compared with a real Prometheus, and what differed was mended, refused or listed. |
| [values-of-labels](values-of-labels.md) | A profile lists the values of labels that have few, so a server with no last report still counts in its groups. |
| [profiles](profiles.md) | The catalog remembers which metrics each server has, for tolerances, `absent`, dead targets and recorded names. |

## Time and long links

| entry | decision |
| --- | --- |
| [timetable](timetable.md) | All waits are in one package, with their orderings checked. |
| [answer-deadline](answer-deadline.md) | A query keeps its last answer while something on its way could make the next one bounded. |
| [deadline-extension](deadline-extension.md) | The deadline was extended only while the cluster was late. *Superseded by answer-deadline.* |
| [far-clocks](far-clocks.md) | An answer that clock uncertainty keeps too wide is tried at a second instant. |
| [hidden-sleep](hidden-sleep.md) | A relay or an agent that was paused asks the time again, since a step can hide a sleep. |
| [lost-packets](lost-packets.md) | Long links send frames in datagrams with parity, and fall back on TCP. |
| [planet-traffic](planet-traffic.md) | Small frames on good paths have no parity, and empty amendments and old filter rules are not sent. *Cells replaced the filter rules with plans.* |
| [spread](spread.md) | The operator can spread a fleet's reports over up to 350 ms. |
| [time-is-proved](time-is-proved.md) | A digest counts only once a frame's arrival proves that its readings began before the instant. |
| [covers-and-clocks](covers-and-clocks.md) | A report says how much lag it covers, and one relay's chronyd serves its site unasked. |
| [traffic-ceiling](traffic-ceiling.md) | A zone that sends as much as it would with no filters gives up its moves, and then its probes. |

## Failover

| entry | decision |
| --- | --- |
| [eviction](eviction.md) | Peers evict a coordinator through the catalog's log. *Its waits and moves are superseded by the next two.* |
| [suspect-then-drop](suspect-then-drop.md) | A short silence makes a link suspect, and acting on that needs a second opinion. |
| [placement-by-distance](placement-by-distance.md) | Zones go to near coordinators, and relays keep a link open to the successor. |
| [far-recovery](far-recovery.md) | Six fixes for recovery at 80 ms. *Mostly superseded by the previous two and answer-deadline.* |
| [busy-not-dead](busy-not-dead.md) | Long work sends the heartbeats itself, so a busy coordinator is not evicted. |
| [shedding](shedding.md) | In an overload the cluster sheds whole queries, the least important first, by a level that heartbeats carry. |
| [pacing-by-time](pacing-by-time.md) | A put costs twenty answers, so puts are admitted only in the time that a beat has left. |
| [a-round-of-speed](a-round-of-speed.md) | Where the time went at full size before and after the work on each stage, and what stands in the way. |
| [taking-over](taking-over.md) | A zone that is taken over borrows its filters, a dead peer costs no work at each poll, and the level leaps after a burst. |
| [load-over-long-links](load-over-long-links.md) | A far coordinator's puts get a steady share of time, and the level of shedding steps back after a late beat. |
| [sixty-thousand-with-shedding](sixty-thousand-with-shedding.md) | With shedding, 60,000 living servers no longer collapse the cluster, but only 23 to 72% of answers are usable. |
| [sixty-thousand-with-threads](sixty-thousand-with-threads.md) | With threads, 94 to 99% of the answers about 60,000 living servers are usable on a quiet host, and 27 to 64% on crowded ones. |
| [sixty-thousand-with-paced-puts](sixty-thousand-with-paced-puts.md) | With paced puts and a shared beat, a surge sheds nothing, and 98.8 to 99.1% of the answers are usable on a quiet host. |
| [where-the-time-goes](where-the-time-goes.md) | When each phase of a beat ends at full size, what the threads do meanwhile, and how far that is from the limit. |
| [late-beats](late-beats.md) | Late zones, postponed rosters and refused replays no longer make a late beat dearer. Two other mends gained nothing. |
| [cheaper-answers](cheaper-answers.md) | A watcher is its query's home, what follows from missing members is worked out once, and a ranking reads only its contenders. |
| [less-work-for-an-answer](less-work-for-an-answer.md) | One coordinator records a wait, a write that changes nothing causes no review, and late evidence is gathered before a query is answered again. |
| [what-a-late-zone-costs](what-a-late-zone-costs.md) | A silent zone's last tallies stay encoded until they are read, and all threads share them. Relapses follow bursts of puts. |
| [hosting-machines](hosting-machines.md) | A process reads its sockets before it acts on a timeout. |

## The catalog

| entry | decision |
| --- | --- |
| [catalog-log](catalog-log.md) | The catalog is a log on ZooKeeper, with a session on every member. *Its fixed waits are superseded by far-catalog.* |
| [catalog-old-disk](catalog-old-disk.md) | A restarted member hears from all the others before it votes. |
| [catalog-stalls](catalog-stalls.md) | A slow disk causes no election. *Its rule for answers is superseded by answer-deadline.* |
| [far-catalog](far-catalog.md) | A confirmation goes through every member at once, waits follow round trips, and a far leader gives way. |
| [metric-deletion](metric-deletion.md) | A deleted metric leaves a placeholder, and is refused while a query uses it. |
| [writes-name-what-they-replace](writes-name-what-they-replace.md) | A write that replaces or deletes names the sequence that its client saw, and no coordinator guesses or retries. |
| [catalog-growth](catalog-growth.md) | Everything that clients' writes make the catalog hold has a limit. |
| [without-the-catalog](without-the-catalog.md) | Coordinators that all agree answer and page without the catalog, and owners amend the roster meanwhile. |
| [cut-regions](cut-regions.md) | A region that is cut off confirms its own queries by its relays, stands in for owners beyond the cut, and pages. |
| [pending-writes](pending-writes.md) | A write that a cut-off region could miss is saved, and stays pending until no answer can go without it. |

## Scale and speed

| entry | decision |
| --- | --- |
| [bursts](bursts.md) | At 60,000 servers, bursts of late answers come from a machine that is short of processor time, and from the first beat of a surge. |
| [the-coordinators-own-thread](the-coordinators-own-thread.md) | Workers take a beat's digests and more of its plans, the evaluators are level, and the collector scans once. What is left is flat. |
| [threads](threads.md) | Workers apply digests side by side, and evaluators answer the queries of series from copies of their own. |
| [from-a-digest-to-a-term](from-a-digest-to-a-term.md) | A ranked sum's ceilings are packed, workers renumber keys, and amendments wait for a term's last tally. Decoding is what is left. |
| [flat-data-path](flat-data-path.md) | Values are numbered keys and rows of primitive arrays, and a number is retired only with its whole table. |
| [cheaper-zones](cheaper-zones.md) | A digest's cells are passed over fewer times, and sums are planned in turns. The work by zone fell by a factor of 1.6, where 3 was the aim. |
| [folding](folding.md) | A coordinator folds each zone as it arrives, and plans a term only when there is news of it. Only the second gained much. |
| [lighter-relays](lighter-relays.md) | Relays read floats straight from reports, inline more, keep their work through a new session, and stop reminding agents of charges. That saved about a quarter, where half was the aim. |
| [relay-by-numbers](relay-by-numbers.md) | A session names each key once, slacks are found by number, and a ranking probes only the groups that make it wide. Relays are still far from their budget. |
| [flat-relay](flat-relay.md) | A relay decodes reports into shared rows and folds them subject by subject. That ended its garbage, and about 60% of its time. |
| [living-series-in-real-processes](living-series-in-real-processes.md) | 60,000 servers of series collapsed four times, and now hold at 98.4% usable on 9 central cores. What a slow zone does, and why every target is still missed. |
| [shared-terms](shared-terms.md) | A thousand customers' alerts read one keyed term, and keep their own members. |
| [snapshots-off-the-thread](snapshots-off-the-thread.md) | A snapshot of a million servers no longer holds a coordinator's thread. |
| [A million in the catalog](a-million-in-the-catalog.md) | Few entries for many changes, and a start in short turns. |
| [roster-changes](roster-changes.md) | A server keeps its slot, a session outlasts changes of the roster, and a change goes only to the selectors that it touches. |
| [age-of-answers](age-of-answers.md) | Zones report at different times, and a coordinator builds only the answers that it can finish. |
| [cost-of-a-beat](cost-of-a-beat.md) | A coordinator answers in batches on one thread, and selectors share their work. |
| [processor-time](processor-time.md) | The time goes in cache misses and waking. Flat arrays, less inlining and adding up as digests arrive won back a little of it. *Cells replaced the code that it tuned.* |
| [processor-time-of-cells](processor-time-of-cells.md) | Cells cost half as much again as `fa388a0`, in many small places. Touching fewer cold objects won back under a tenth. |
| [kernel-arrival-times](kernel-arrival-times.md) | Linux says when each report arrived, so a busy relay no longer asks for it again. |
| [slow-puts](slow-puts.md) | Slow puts were sent again on new connections, which made them slower. |
| [jvm-settings](jvm-settings.md) | A lone relay spent as much on interpreting as on compiling, and servers inline less. |
| [waking-less](waking-less.md) | Timers, heartbeats and bursts woke relays for nothing, and reports that were asked for again had doubled the age. |
| [cold-start](cold-start.md) | What it took to bound 5,000 queries within 15 s of a start from nothing. |
| [query-admission](query-admission.md) | Queries are admitted by their memory, and suspended if they stop fitting. |
| [serving-answers](serving-answers.md) | The API has its own thread, and a slow client gets only the newest answers. |

## Agents, clients and operators

| entry | decision |
| --- | --- |
| [agent-daemon](agent-daemon.md) | Every value has a maximum age, so a dead input becomes unknown. |
| [reading-what-prometheus-reads](reading-what-prometheus-reads.md) | A slow page costs freshness and not `up`, and what an exporter lacks while it reports a failure is unknown. |
| [one-input-and-its-limits](one-input-and-its-limits.md) | A name that another input gives stays known, a lacking bucket is bounded by the next, and a large metric is held for each selector. |
| [otlp-without-guesses](otlp-without-guesses.md) | An OTLP sender is one process that sends whole cumulative collections. Anything else is refused. |
| [host-and-log-without-guesses](host-and-log-without-guesses.md) | A log counts only after a verified tail, a bridge's uplink stands for it, and leaked sockets are listed seldom. |
| [failures-from-before-the-start](failures-from-before-the-start.md) | A collector that has never worked leaves unknown what it could own, and `connections` is the kernel's own count. |
| [pauses-and-pushed-inputs](pauses-and-pushed-inputs.md) | StatsD is sampled when its socket is empty, and neither a pause nor a dropped datagram counts as silence. |
| [rates](rates.md) | Each series' rise is taken first, and the rises are then added. |
| [client-expiry](client-expiry.md) | A client judges expiry by an upper bound on the coordinator's clock. |
| [near-clients](near-clients.md) | Clients prefer the nearest coordinator, and wait by its round trip. |
| [client-memory](client-memory.md) | Clients forget old notices and TLS sessions. |
| [questions](questions.md) | A one-off question is a hidden query that its coordinator puts and deletes, and Prometheus's API is served by such questions. |
| [windows-over-answers](windows-over-answers.md) | A subquery is a hidden query whose steps are probed exact, and a window is an operand that has a view for each use. |
| [shares-and-eras](shares-and-eras.md) | A ratio's sides leave out the steps that either lacks, and a new hidden query lists the eras of steps before its own. |
| [timeline](timeline.md) | Answers are kept in plain logs and sorted tables, summaries are made as a log is sealed, and a read asks the peers only for what it lacks. |
| [keeping-steps](keeping-steps.md) | Every coordinator keeps every step, and a step that is missing counts as lost unless most of them vouch that they never had it. |
| [console](console.md) | The console redraws from its data five times a second, so it cannot show an expired answer. |
| [lost-redundancy](lost-redundancy.md) | The status surveys the cluster when it is asked, and the catalog remembers each zone's pair of relays. |
| [alertmanager](alertmanager.md) | Every coordinator reconciles with Alertmanager, which was the only memory of what is firing until [episodes](bugs/bug-402-silence-resolves-a-page.md). *Replaced by [pages](pages.md).* |
| [ending-alerts](ending-alerts.md) | A tolerance never overlooks a server that reported when the condition last held, and a page told a restarted coordinator who those were, until [episodes](bugs/bug-402-silence-resolves-a-page.md). *Replaced by [pages](pages.md).* |
| [pages](pages.md) | A page is one row of the catalog, missing members count as last heard, and the sender only mirrors rows. |
| [wide-incidents](wide-incidents.md) | Each zone's owner reads in turns the series that an answer cannot list, so that all of them page. |
| [the-boundary-of-alerts](the-boundary-of-alerts.md) | Answers flow from evaluation through one package of alerts to delivery, and no answer reads a page. |
| [reading-alertmanager-back](reading-alertmanager-back.md) | Coordinators read what Alertmanager holds and mend the difference, instead of repeating ends blindly. |
| [forgotten-senders](forgotten-senders.md) | An agent keeps the last values of a silent sender, and a coordinator asks for them before it ends a page. |
| [windows-across-a-loss](windows-across-a-loss.md) | Across a clean restart or reboot, an extreme has a limit on one side, and a mean may be partial. |
| [gaps-in-a-wait](gaps-in-a-wait.md) | After a gap in a `for`, the agent tells since when the condition has held of a series. |
| [rule-files](rule-files.md) | A rule is an ordinary query, a silent server pages with its last targets, and what is undecided pages once for each cause. |
| [explain](explain.md) | A query's cost is predicted from its members' values and noise. |
| [edges-fail-aloud](edges-fail-aloud.md) | Arguments are UTF-8, an autoscaler gets an error and never an empty interval, and discovery takes what Prometheus takes. |

## Security

| entry | decision |
| --- | --- |
| [cheap-seal](cheap-seal.md) | A source keeps one AES key, and a packet's tag is its counter. |
| [datagram-seal](datagram-seal.md) | Nonces and challenges stop replays, with no clock or disk. |
| [join-tokens](join-tokens.md) | A join token may state how many servers it admits, and is revoked alone by a number in its keys' salts. |
| [relays-as-witnesses](relays-as-witnesses.md) | Relays keep a signed position of the catalog, and show a rollback of every disk. |
| [positions-name-their-history](positions-name-their-history.md) | Peers compare fingerprints of entries, and a snapshot outlines the entries that it replaces. |
| [untrusted-zones](untrusted-zones.md) | A zone that is marked untrusted gets exact rules, and no targets or probes. |
| [safe-defaults](safe-defaults.md) | An instant query tolerates no missing server, a coordinator on a network must be told of its clock, and zones are pinned. |
| [foretelling](foretelling.md) | A dry run fails as the real run would, and a command removes only what it is asked to. |
| [tls-and-rotation](tls-and-rotation.md) | Certificates name roles, and keys are rotated in three steps. |
| [joining](joining.md) | Relays give servers their keys for a token, and the same exchange says why an agent is not connected. |
| [hostile-input](hostile-input.md) | Decoders are fuzzed, and so is a running cluster in which one zone lies. |
| [damage-stays-local](damage-stays-local.md) | A bad relay or agent costs only the queries that include it. |
| [limits-at-the-receiver](limits-at-the-receiver.md) | Keys are limited and checked where they arrive, and a zone cannot enrol what the inventory expects elsewhere. |
| [hostile-clients](hostile-clients.md) | Costly requests take turns by token. |
| [time-budgets](time-budgets.md) | The work of queries is counted in steps and shared by token, and a query that overruns is suspended. |
| [attacks-on-the-budgets](attacks-on-the-budgets.md) | Other attacks of one token got past the budgets, and keys, requests and watches are now limited too. |

## Testing and releasing

| entry | decision |
| --- | --- |
| [model-of-the-fleet](model-of-the-fleet.md) | The simulation says who must and who may be in an answer from what agents did, and not from the catalog. |
| [sweeping-seeds](sweeping-seeds.md) | A warm JVM runs a seed in a second or two. The sweeps, a hardship of rules, and the wrong answers that they found. |
| [simulation](simulation.md) | The production classes run in a seeded simulation. This lists the bugs that it found. |
| [audit-history](audit-history.md) | The audit's first runs, what they found, and the reviews of changes to fault tests. |
| [audit-in-the-field](audit-in-the-field.md) | The audit of missing members, membership and long lossy links, with its findings and reviews. |
| [audit-series-and-attacks](audit-series-and-attacks.md) | The audit of series, alerts, restarts and hostile credentials, with its findings. |
| [audit-daemons](audit-daemons.md) | The audit of real daemons on messy inputs, of how pages end, and of one credential against the rest. |
| [audit-late-withdrawals](audit-late-withdrawals.md) | Why the Python client once withdrew answers late in the audit. |
| [audit-first-rate](audit-first-rate.md) | Why the audit once refused a true rate of bursty traffic. |
| [audit-earlier-runs](audit-earlier-runs.md) | Every run of the audit, the recorder and the simulation before the check of the fixes. |
| [check-of-the-fixes](check-of-the-fixes.md) | Every run at a7c8a84d, and how each numbered promise stood then. |
| [check-of-the-redesigns](check-of-the-redesigns.md) | Eight runs of the recorder and the audit on the new membership, pages, writes and time, with the cause of each kind of breach. |
| [check-of-the-flat-path](check-of-the-flat-path.md) | Seven runs and nine scenarios on the flat path, shared terms, checkpoints and questions, with the three faults that they found. |
| [check-of-the-million-and-rules](check-of-the-million-and-rules.md) | The review of rule files, leases as series, partial windows and the changed oracles, with six faults and every run. |
| [audit-with-restored-checks](audit-with-restored-checks.md) | The second reading of the restored checks, and every run of the audit and the bench under them. |
| [audit-of-the-last-design](audit-of-the-last-design.md) | The runs of the audit after threads, regions and windows, its part for outages and overload, and the cause of each breach. |
| [record-of-version-11](record-of-version-11.md) | Seven records of clients under faults, checked against the promises by an independent test. |
| [cost-of-the-fixes](cost-of-the-fixes.md) | What the fixes since 149041e4 cost together, for gauges and for series. |
| [promises-of-version-13](promises-of-version-13.md) | The promises that are new, changed or gone since 295e4b20d, and the rules that check them. |
| [check-of-version-13](check-of-version-13.md) | Fifteen records of clients under faults, the upgrades, the packages and the bugs' scripts, with the faults that they found. |
| [last-check-of-version-14](last-check-of-version-14.md) | Ten new seeds of the recorder on the final code. Values, writes and order held, and four new faults of pages and dead hosts were found. |
| [last-check](last-check.md) | New seeds of the recorder on the final code, by an independent test, and the latest runs of the bugs' scripts. |
| [check-of-the-release](check-of-the-release.md) | Every run of the audit and the recorder for 0.2.0, with the cause of each breach and the changes to the audit. |
| [review-of-the-release](review-of-the-release.md) | Whether the changed tests and oracles are as strict as before, and whether each stated limit is beyond any design. |
| [scripts-of-earlier-bugs](scripts-of-earlier-bugs.md) | The earlier bugs' scripts were run again, and each that a redesign stops has a test of the project. |
| [changed-checks](changed-checks.md) | The reviews of the checks that changed while the bugs were mended, and those that were not as strict. |
| [clock-steps-on-a-test-host](clock-steps-on-a-test-host.md) | Why a run of CI failed on a machine that had been restored from a snapshot. |
| [bench-harness](bench-harness.md) | The bench's processes follow the clock, and need no central driver. |
| [bench-network](bench-network.md) | Long, lossy links are made from network namespaces and a small router. |
| [living-bench](living-bench.md) | The bench replaces and relabels servers, judges membership from its own notes, and keeps its own costs out of the figures. |
| [changed-checks](changed-checks.md) | An independent review of the tests that the redesigns changed restored eight checks and five known issues. |
| [traffic-counters](traffic-counters.md) | The traffic counters were checked against the kernel's. |
| [two-cores](two-cores.md) | Clients limit their concurrent handshakes, so the fault tests pass on two cores. |
| [full-size-figures](full-size-figures.md) | Every run behind the present benchmarks, the failed ones too. |
| [final-figures](final-figures.md) | Every alternate run behind earlier benchmarks, the worse ones too. |
| [figures-up-to-the-flat-path](figures-up-to-the-flat-path.md) | The page of benchmarks as it was until the flat data path, with its charts. |
| [earlier-figures](earlier-figures.md) | Earlier versions' runs of the reference workloads, on quiet and on starved machines. |
| [separate-machines](separate-machines.md) | Runs on up to 1,000 machines, and what they missed. |
| [far-machines](far-machines.md) | Long, lossy links, power failures and cut regions, on two dozen separate machines. |
| [a-million-living-servers](a-million-living-servers.md) | Seven runs of a million servers on separate machines, and two smaller ones. They hold 5,000 queries, but not 50,000. |
| [a-million-with-threads](a-million-with-threads.md) | What a quarter of the million and the whole do with threads and shedding. |
| [a-thousand-small-machines](a-thousand-small-machines.md) | Living series on 66 and 1,000 machines. Late coordinators, and not the small machines, miss the targets. |
| [behind-is-not-broken](behind-is-not-broken.md) | Why a million did not enrol, and why a quarter never recovered: being behind set off work that was meant for failures. |
| [following-the-roster](following-the-roster.md) | A million servers collapsed under puts that searched every zone. A version of the roster now shares nearly everything, and a large cluster writes fewer entries. |
| [the-coordinators-heap](the-coordinators-heap.md) | Results kept for planning and idle selectors held old instants and rosters, and G1 left much of the heap unused. Threads still share no parsed query. |
| [one-coordinator-of-a-million](one-coordinator-of-a-million.md) | A rig times one coordinator of 16. A beat with most zones silent no longer costs more than a calm one, but both cost too much. |
| [busy-coordinators](busy-coordinators.md) | What set off the collapses at scale, and what fed them: lazy indexes, far coordinators that shared nothing, and standing down while busy. |
| [protocol-versions](protocol-versions.md) | Each message names its version, so processes can be upgraded one at a time. *Replaced by one-version.* |
| [one-version](one-version.md) | Coordinators and relays speak one version, and one converter opens old catalogs and backups. |
| [what-a-release-contains](what-a-release-contains.md) | Testing commands are an extension, which a release leaves out. |
| [packages-and-reloading](packages-and-reloading.md) | Two Debian packages share one command, and a changed config replaces the service inside its process. |
| [newcomer-read](newcomer-read.md) | Twice a fresh review followed three questions from the README into the code, and what misled was mended. |
| [the-manual](the-manual.md) | The manual is arranged by reader and gives rules in plain words. A walk through it on a fresh clone found three faults in the product. |
| [reviewing-cells](reviewing-cells.md) | A second reading of the cell pipeline found six faults, and a zone's digests now have a budget of work. |
| [ci-side-by-side](ci-side-by-side.md) | CI builds once, and runs shards of the tests and the real programs side by side, in namespaces. |
| [last-reports](last-reports.md) | A missing server's last values are sent once and copied to every coordinator, where pages and tolerances used to ask relays for them. |
| [many-silent-servers](many-silent-servers.md) | A silent zone keeps its relay and its session, and an owner paces the last reports of all its zones together. |
| [trying-the-last-fixes](trying-the-last-fixes.md) | Eleven late fixes were tried on real processes. Two kinds of page do not end. |
| [unread-inputs](unread-inputs.md) | An exporter that has never answered is judged by what its job gives on other servers. Where that leaves doubt, agents go on, and coordinators open the answer. |
| [one-store-of-firings](one-store-of-firings.md) | A firing that has no row stays in one store, which threads and coordinators copy, until the catalog covers it. |
| [who-can-excuse-a-beat](who-can-excuse-a-beat.md) | Only a member that was heard when a condition last held can excuse a beat of its wait. |
| [whole-backups](whole-backups.md) | A restore is one named act, a backup is kept compressed and streamed, and the steps of windows go to a second file. |
| [full-size-after-the-mends](full-size-after-the-mends.md) | At 60,000 living servers three pairs of runs show no cost of the mends, and a crowded host still brings collapse. |
| [a-starved-record](a-starved-record.md) | A record of a starved cluster broke eleven checks. No wrong value or verdict was among the breaches. |

## Bugs

The bugs that were mended one by one have [an index of their own](bugs/README.md).
