# Sweeping seeds

A seed was thought to cost seven processor-seconds, so the last sweep had run only 2,250. The trials also never put partial windows,
`leeway_source_up`, `or silent` or `keep_firing_for`.

## What a seed costs

Most of the seven seconds were the JVM's, which was started for a few seeds at a time, and a third of a long run's time was its
optimising compiler. So the sweep calls the trials from one JVM for thousands of seeds, with the parallel collector and less inlining
(`-XX:InlineSmallCode=500 -XX:FreqInlineSize=80 -XX:MaxInlineLevel=6 -XX:LoopUnrollLimit=0`). We did not time those flags by themselves.
The one change to the simulator for speed is a cheaper exact quotient.

| mode | processor-seconds of a seed in a warm JVM, on a busy machine |
| --- | --- |
| plain | 0.8 |
| `--large` | 1.3 |
| `--series` | 2.1 |
| `--hardship RULES` | 2.8 |

## The hardship of rules

`--hardship RULES` puts the four kinds of query that were missing. `TrueDeadHosts` holds a lease to the reports that reached a relay,
`TruePartialWindows` works a young server's rate out from its samples, and `KeptPages` checks how long a page lasts.
At first 133 of its 579 seeds failed, through faults both of the new checks and of the product.

## Wrong answers that were mended

| found by | fault | test |
| --- | --- | --- |
| 3400269 | A maintenance window hid a joining server at instants before it began, and hid another zone's claimant of the id. | `JoiningInMaintenanceTest` |
| 4001240 | A gauge's `worst_rank` rested on the declared range. | `OutlierTest` |
| 4001708 | An alert by a label was clear for up to 30 beats when the first or last server with that label came or went. | `LentAlertsTest` |
| the sweep | An unconfirmed answer went by a roster that was never settled. | `UnsettledRosterTest` |
| 4004500 | A restart dropped off its relay's list before the roster had it. | `HeardRunsTest` |
| 4005034, 4020125 | Members were miscounted beside a twin, and among those that lend series to a mean. | the seeds only |
| 4013303 | A new coordinator answered from the catalog alone. It is now unavailable until it has more. | `SharedIdTest` |
| the audit | A second machine with a running server's id and no key was left out of bounded answers. | `KeylessTwinTest` |
| `RULES` | `or silent` fired for servers that were still awaited, and was clear before a zone's row had come. | `OrSilentTest` |
| `RULES`, 4040670 | A relay called servers silent that it had left out as twins, or had taken over too late to ask. | `LateReportsTest` |
| `RULES` | A restarted server was told that it was new, and counted with a partial window. | `StaleRosterTest` |

Three answers were true but needlessly wide. Probes were held back after a further loss (`FutileProbesTest`), a ranking probed its unlisted
keys too late (4002920), and a quantile's probe was too coarse (4004028).

## Wrong guesses

- That a digest should be incomplete while a report is set aside to be dated again. One bad clock would then block its zone. So a
  server whose report cannot be dated has `leeway_source_up` 0 at that beat, though it was heard.
- That seed 4040670 came from a relay that had been deaf. The test written for that passed without the change, which should have told us.
- That a late list could name its new servers in the queries that had not yet been answered (`ea971eceb`), where it makes them unavailable.
  Two queries then had different members at one beat, which `ArrivalsTest` caught, and the change was reverted.

## Checks that were wrong

Most failures were of checks that demanded more than the documents promise. They held the cluster to what it could not have seen: a datagram
still on its way, a run that was refused and forgotten, or a dead server's later values.

The last kind marks a real limit (4010248, 4051621 and 4052236). A zone that has no member of a query cannot be named as silent in its answer.
If its list is overdue at a coordinator, a server that it has only just heard is left out of that beat, and nothing says so. That server is not yet ready.
