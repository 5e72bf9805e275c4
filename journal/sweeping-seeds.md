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
| 4052778 | So was a successor whose record had seemed gone. And an agent used a partial window one scrape before it counted it as partial. | `HeardRunsTest`, `PartialWindowTest` |
| 4060266 | A relay that did not know the time let the leases of reporting servers end, and then called them silent. | `OrSilentTest` |
| 4120713 | A relay dropped the reports that came before its first roster, and kept no address to ask again. | `OrSilentTest` |
| 4060449 | An alert gave the reason `no_series` for a series that might exist. | the seed only |

Three answers were true but needlessly wide. Probes were held back after a further loss (`FutileProbesTest`), a ranking probed its unlisted
keys too late (4002920), and a quantile's probe was too coarse (4004028).

## Wrong guesses

- That a digest should be incomplete while a report is set aside to be dated again. One bad clock would then block its zone. So a
  server whose report cannot be dated has `leeway_source_up` 0 at that beat, though it was heard.
- That seed 4040670 came from a relay that had not known the time. The test written for that passed without the change, which should have told us.
  That fault did exist, and 4060266 found it later.
- That a late list could name its new servers in the queries that had not yet been answered (`ea971eceb`), where it makes them unavailable.
  Two queries then had different members at one beat, which `ArrivalsTest` caught, and the change was reverted.

## Checks that were wrong

Most failures were of checks that demanded more than the documents promise. They held the cluster to what it could not have seen: a datagram
still on its way, a run that was refused and forgotten, or a dead server's later values.

The last kind marks a real limit (4010248, 4051621 and 4052236). A zone that has no member of a query cannot be named as silent in its answer.
If its list is overdue at a coordinator, a server that it has only just heard is left out of that beat, and nothing says so. That server is not yet ready.

## The sweeps

The target was 5,000 new seeds in each mode, and then 20,000. The sweeps came to just under 5,000 in each, but over ten builds, and **only the last row is of the
last code that was swept.** Each cell gives the seeds that ran, and in brackets those that failed. Negative seeds are those of the same range, negated.

| commit | from seed | plain | `--large` | `--series` | negative | other hardships | `RULES` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `38ab8dc7f` | 4001000 | 1,124 (1) | 1,125 (5) | 1,120 (8) | 375 | 749 (7) | |
| `5132a1bf9` | 4010000 | 684 | 683 | 682 (1) | 289 (1) | 287 (8) | 579 (133) |
| uncommitted work on `RULES` | 4020000 | 102 | 102 | 101 | 51 | 47 | 411 (11) |
| `6f8893288` | 4040000 | 433 (1) | 432 | 431 | 145 | 143 (1) | 143 (3) |
| `98e1d3cf7` | 4050000 | 883 | 884 (2) | 882 | 294 | 292 | 294 (2) |
| `fb126daf7` | 4060000 | 257 | 256 | 255 (3) | 85 | 85 | 86 (1) |
| `6c5cbd3b2` | 4100000 | 277 | 278 | 277 (1) | 56 | 56 | 54 |
| `107022109` | 4110000 | 357 | 355 (1) | 351 (1) | 71 | 71 | 70 |
| `7046b64ea` | 4120000 | 248 | 248 | 246 | 50 | 47 | 49 (1) |
| `0e34d9546` | 4130000 | 634 | 635 (1) | 633 | 212 | 211 | 208 (1) |
| in all | | 4,999 | 4,998 | 4,978 | 1,628 | 1,988 | 1,894 |

Failures of new kinds were still coming at the end, so more seeds would probably find more.

## Failures that are not mended

Neither the product nor the check was changed for these. Their causes were read from the traces, and no change has confirmed them.

| seed | commit | check | what happened |
| --- | --- | --- | --- |
| 4132504 `--large` | `0e34d9546` | `AlertsEndOnEvidence` | **The product falls short of the manual.** A relay recalled a dead server's value of its last beat, and not that of a later refresh. The alert cleared, where the later value would have held it. |
| 4100315 `--series` | `6c5cbd3b2` | `WhoCounts` | A coordinator answered 2.6 s late with every zone silent, and left out a relabelled server that was not ready. The answer had no interval. **Why it had not used the partials that reached it is not known.** |
| 4131006 `RULES` | `0e34d9546` | `TrueGroups` | A server with inputs lacked a `by` label, and its ratio had no divisor. The answer had no such group, as in PromQL, where the check expects an unavailable one. |
| 4060293 `--series` | `fb126daf7` | `TrueFormulas` | A dead twin was missing from one term of a formula, and the check takes it to be missing from both. |
| 4061009 `--series` | `fb126daf7` | `Recovery` | A formula's bound of 2 parts in a billion is finer than series are rounded. The answer was true. |
| 4111032 `--series` | `107022109` | `Recovery` | A median stayed too wide at most beats. The answers were true. |
| 4111150 `--large` | `107022109` | `Recovery` | One coordinator's answer to an alert expired, it seems while its page was being written over long links. |
| 4002625 `--large` | `38ab8dc7f` | `Recovery` | A read between beats was true but `clock_uncertain`, with no fault of a clock. It was not traced to its end. |

## Checks that had been eased

| check | now |
| --- | --- |
| `Recovery.isTooWideByRounding` | Rounding excuses a width only if it alone exceeds the bound. |
| the planted bug in `KeyTable`'s hint | No beat reaches it, so `KeyTableTest` checks the hint directly. |
| `MissingMembersTest` | It waits for `value_unknown` again. Its input now fails repeatedly, as a real one does. The first form failed once, before the query existed, and an agent evaluates only when an input is read. |
| `LatePartialsTest` | The delay stays at 1.15 s. At 0.7 s the first answer is already usable, so there is no second one to test. |
| `anExpressionThatIsAloneIsTrueToo` | It has ten times `SEEDS` again. |

Seeds 4005404, 4010509, 4010993, 4020251, 4020270 and 4020312 pass, plain and with `--hardship RULES`.
