# The check of rule files and of the designs for a million servers

This check of the changes since `f40e6863` is independent of their code, but not of the mends below, which nobody else has read.
**Reading found six faults. Each was shown by a failing test, and all are mended.** No run here had more than some hundreds of servers.

## What is promised

[The earlier promises](check-of-the-flat-path.md#what-is-promised) stand, and these are new.

- **Speed.** Flat programs, sleeping expressions, dictionaries of keys and folding change no answer.
- **Time.** No pause of a relay hides one of its agents, and no report is dated before it arrived.
- **New servers.** A partial window is Prometheus 3's. Only the first run of a new id has one, and only while it has every sample.
- **`allow no series`.** An alert is clear for lack of series only over members that reported.
- **Rule files.** A rule means what it does in Prometheus, or is listed as refused. A damaged file changes nothing, and `--prune` deletes only what those files put.
- **Dead servers.** `leeway_source_up` is 1 only for the heard, and 0 only for the silent. `or silent` pages for each target, and no tolerance hides a death from a rule on `up`.
- **`keep_firing_for`** holds a page, and silence still ends none.
- **OTLP.** A split collection is never shown in part, unless a healthy sender could have sent the same.
- **The catalog.** Nothing is confirmed while a snapshot's queries load. A patient write is as durable as any, and versions 8 and 9 open whole.

## Faults

| fault | test | mend |
| --- | --- | --- |
| In a zone with no room for the term, `leeway_source_up` was 1 for every server, dead or not. The coordinator's `over_limit` was taken for an agent's. | `LeaseSeriesTest` | It is unknown there. |
| A fresh read gave a **bounded 0** for a running server that was being relabelled, at all six phases tried. | `LeasesBetweenBeatsTest` | That server is missing. |
| An OTLP sender that had split once was believed again, and its next full batch was shown as a whole collection. | `OtlpRefusalsTest` | A request of that size is refused. |
| A step forward of a relay's wall clock, undone between two reads, dated all later reports early. Only the opposite case was documented, as an assumption. | `ArrivalTimesTest` | A `timerfd` tells of every step, and the assumption is gone. No test steps a real clock. |
| A file of alerts that was applied before its recording rules gave no error, and read a name with no series. | `ApplyRulesTest` | The recording rule is refused, naming the other file. |
| `up == 0 or mysql_up == 0` kept its tolerance, which passes over a dead server. | `ApplyRulesTest` | It gets none, and so is unknown. |

A file of recording rules that is edited and applied alone still leaves the old expression in other files' alerts.

## Changed tests and oracles

| check | was the old one wrong? | is the new one as strict? |
| --- | --- | --- |
| `TrueAlerts.didNotExist` | Yes. A group with no members breaks a wait. | Yes. It excuses only a clear group, by an earlier instant of its window. |
| `Lease` | Yes, for `leeway_source_up`. | For all else, yes. For that metric it checks one text, from one side, and no random trial puts it. That is how the first two faults got by. |
| `FleetModel.wasReady` | Yes. A retirement counts only after its notice. | Nearly. It always allows the longest notice, and not the one that was given. |
| `ClockDoubts` | Yes, by the guarantees. | **No,** though only about width. Any halt in a zone excuses its agents for good, whether or not a clock was refuted. |
| three OTLP tests | Yes. They demanded a value while a part could still come. | Yes. Each demands unknown there. |
| `ExactReferenceTest` | No. | Yes. It only gained cases. |
| `UnlabelledServerTest` | No, but its limit rose to 4,096. | **No.** It has one coordinator for two, no `=` test of series, and the unlabelled server's value in one query for 255. |
| `SimulatedServer.bornUs` | The bench was. It gave an agent samples from before its start. | Yes. The judge is unchanged. |
| the bench's judge | No. | Yes. It shares work between answers, and has more figures. |
| refusals of forms that now run, `window-outlasts-correction.test`, `OutageTest`, `LocalAggregatorTest`, `ValuesTest` | Their behaviour or their code is gone. | Yes. |
| a planted bug in `KeyTable`'s hint | It was no longer caught. | **No.** It moved to other code, and none covers the hint. |

**The partial-window fuzz.** Prometheus 3 first cuts the extension to half a step, and then stops it at zero. `ExtrapolatedSteps` does the same, by a reading of both. Prometheus 2.42 takes those steps in the other order.
For three steps of 10 from 6, 8 and 10, its `promtool` gave 36, 38 and 40, where version 3's rule gives 35. So the change of data was right, and `PartialWindowTest` now pins that stretch. The 81 differences were not traced one by one, and version 3 was not run.

**OTLP's argument failed** for a sender that had split once, since the agent had seen what no healthy sender sends. The stricter rule had been given up for a test's share of known readings.
The rule of the batch size keeps 51% known, against the 40% demanded. What remains is a sender that splits, sends a larger request whole, and then splits at another size. Until then it looks like one whose batch size was raised. Refusing it for good would close that, so it is not beyond every design.

**The argument for 1503 failed too.** Agents could give the lost beats afterwards, so some design can tell. The alert is unknown and not wrong, and the documents no longer make the claim.

## Scenarios

| scenario | result |
| --- | --- |
| Real processes load a rule file with a BOM, CRLF, UTF-16 or comments in an expression. | Each meant the same. |
| With `--prune`, it is in Latin-1, has tabs, NULs or a no-break space, is empty, or is doubled. | Each was refused with its cause, and nothing was deleted. |
| One of two agents is killed, and then a rule is dropped. | Both rules for dead hosts paged. Only the dropped rule and its page went. |
| `keep-firing-through-faults.test`, `restarted-is-not-new.test` and `leases-by-label.test` | All passed, and are kept. |
| `ProgramTest`, on 5,000 seeds | It passed. |
| `PromqlFuzzTest`, from seed 173000 | Both cases of windows passed. **One of 5,000 other queries failed,** on seed 173091: `minute(histogram_quantile(...))` had the true value, but no `bucket`. One that is open at both ends is left out. That is not mended. |

The dictionaries, the proof of time, `CatalogLoader`, patient writes and stored format 9 were read, and got no scenario of their own.

## The runs

All are of bb5566d5, which has the six mends. Each had four cores, but builds or other tests shared those of 17301 and 17302 for about two minutes, and those of the storm throughout. The load average was near 145 on 32 cores.
Every run is listed, and none was repeated. The letters are [those of the earlier checks](check-of-the-flat-path.md#the-runs). The audit's relays had run without the kernel's stamps, and now use them.

| run | seed | answers | breaches |
| --- | --- | --- | --- |
| recorder | 17301 | 165,708 | 133 counts (A), and 10 more (V); 128 of pages (F) |
| recorder, 7 coordinators | 17302 | 290,593 | 93 counts (A); 96 of pages (F); one clearing, at all 7 coordinators (it fits E); 222 withdrawals, up to 0.54 s late (P) |
| recorder, many keys | 17303 | 171,430 | 12 recoveries (U); 2 pages with `leeway_page` (F, not judged again); 48 withdrawals, 0.34 s late (P); one expired answer, printed as a paused client woke |
| audit, upheavals | 17311 | 32,951 | none in 24 checks |
| audit, storm | 17312 | 430,746 | **6 of 74 checks fail** (W) |
| audit, applications | 17313 | 22,647 | none in 28 checks |
| audit, relapses | 17314 | 45,357 | none in 28 checks |
| audit, drills | 17315 | 340,972 | It ran to its end, but its judge ran out of time |

- **V.** Widened answers had one member more than the roster. Those that were read named as missing a server that had started and been killed while all coordinators were down. The guarantees count a server once a relay hears it.
- **W.** No interval was wrong and no write lost. At nine instants watchers had not been told of a silence within 3 s, and known silences were flagged up to 1.0 s late. The Python client withdrew 6,307 answers 0.1 to 2.2 s late, and 60 agents were unsure of the time by up to 19 ms (1501).
  Starvation is inferred, with no control on idle cores, so a slower product is not ruled out. Two more were not traced: one beat gave a zone of old queries as `warming_up`, and one tolerant alert was unknown where it could have been clear.

The audit's attacks, series and daemons were not run, nor were long links or the recorder's forgeries. Its three short parts missed the forgeries of `writes_survive` and `reads_are_linearizable`, and the storm that of `no_lease_hides_a_lapse`. No recorded run has a rule file or a partial window.
