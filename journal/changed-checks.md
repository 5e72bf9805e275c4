# A review of the checks that the redesigns changed

The redesigns of membership, pages, inputs, versions, writes and time changed or deleted many tests. A test that demands only behaviour which was changed on purpose may be replaced
by one that is as strict for the new rule. Every other test must stand. This review, which is independent of the changes, held the differences from 5f83fb2f to c89d9488 to that rule,
with a few later changes to the simulation's invariants and the bench's judge. It read differences, and ran only the checks that it changed.

## Wrong answers that had no failing test

Each now has a test that is expected to fail, and a line among the README's known issues. Some cannot be told from honest input, but all happen under default settings.

| bug | why its test passed | what the restored test gets |
| --- | --- | --- |
| 305 | The proxy was made to name itself. | 10, for workers of 500 and 10 |
| 310 | It sent deltas, which are now refused. | a rate that lacks a new cumulative series |
| 405 | The end was answered with a 504, which puts it in doubt. | after a 200, an end that arrives again closes the next page |
| 1311 | Each process was made to close its connection. | 200, for one process of 100 |
| 1424 | Its collectors had once worked, or their metrics were named in full. | no series, where the value is unknown |

## Checks that were eased, and are restored

| check | what it had come to allow |
| --- | --- |
| The bench's judge of alerts | Any decision at a beat with too many missing, and any `clear` for a window after it. Its own test passed a firing whose condition never held. Such a beat now only pauses a later firing's wait. |
| `TrueAlerts` | A wait could pass over a beat that had every report but was too wide to decide. |
| `MessyOtlp` | It split 1 collection in 25, down from 1 in 2, to keep 40% of readings known. The old share is back in a test of its own, which asks only for truth. |
| `JoinTest`, the flood | A bounded answer that left servers out was no longer compared with the truth. |
| `StolenCredentialTest` (1315) | A widened answer could have any number of members. |
| `LateRetirementTest` | The standby was kept from hearing the goodbye. Both cases now run. |
| `SeriesOfAGaugeTest` | One test looked 6 times in place of 20, and another skipped two beats. |
| Maintenance of a server whose new labels are refused | Its test went with the stand-ins. `RelabellingTest` now has one. |

None of these found a fault in the product. The stricter judge was run on hand-made records and on replays, and not on real processes.

## Changes that stand

- **Tests that lost their marks, with their assertions as they were:** 106 (the proxied write), 210, 212 (arrivals), 607, 811, 862, 900, 915, 1012, 1041, 1243, 1266, 1319, 1340, 1341, 1360 and 1362.
- **Rewritten for a rule that changed on purpose:** 106 (the plain try), 212 (readiness), 402, 403, 1203, 1260, 1280 and 1315. For 403 it is the shared page that outlasts the restarts, and not the group's own.
- **Gone with what they tested:** 107, 1044, 1200, 1244 and 1303. **Now assumptions,** each with a test of what remains: 105, 518 and 976. What is left of 1045 is marked.
- The tests of writes, discovery files and the Prometheus API follow the new rules. `Http`, `HostileClient` and the audit repeat a refused write with its sequence, and `ProxiedWritesTest` checks the refusals themselves.
- No planted bug was removed, and five were added. CI has every job that it had.
- The audit follows the rules of last heard values and of missing servers that have inputs. It lost one check, with the `outdated` flag that it tested.

## Later changes

| change | verdict |
| --- | --- |
| `KnownOutliers` passes over a twin that is listed by itself. | Read independently, and right: the values that answers counted were the other server's. |
| `HostileRelayTest` pins the hostile zone, and `RestartedRelayMembersTest` demands `zone_silent` for a beat. | Read independently. Both are stated costs of the lists of undescribed runs. |
| `SeriesJudgeTest` has a wrong decision while a member is missing. | Read independently, and stricter. |
| The audit names a refused run by its id, and leaves the coordinators' rankings out of every record. | Read independently. The name must now match in full. The relapses have not been run with it. |
| `PageOverflowTest` has room for exactly 2,000 rows. With 22 more, the last server had rows of its own, which rightly stayed open. | It is as strict as before the rewrite. Nobody else has read the change. |
| The bench's record of the catalog leaves out the coordinators' rankings, which no longer need an Alertmanager. | Users cannot put such an id. Nobody else has read the change. |
| `LongLinksTest` demands the bound at the deadline, and a tolerant alert's decision for the same instant one write later. | That write is a stated cost of pages as rows. Nobody else has read the change. |
| The flood of windows in `MembershipTest` waits for its coordinator to be ready before it stops the catalog. It had failed once. By reading, a coordinator that is starting refuses writes at once, now that it no longer waits to learn the catalog's version. | Its load and its assertion are the same. Nobody else has read the change. |
| The planted bug of a hidden sleep gave way to one that switches off the proof of time. | Nobody else has read the change. |

## What is still checked less than before

- Scripted scenarios take an answer's word for which unenrolled servers it misses. Only seeded trials hold that to the model of the fleet.
- While a missing server may have series in place of a gauge, `Usable` and `OwnRanges` are not applied.
- Neither `TrueAlerts` nor the bench limits a wait's pauses to one window. `AlertHistoryTest` and `alerts-for.test` do.
- The three pinned seeds of `ExactReferenceTest` now give other histories than those that once failed.
- A post to Alertmanager is given up after 10 s, and no longer when its answer expires.
- The bench's limit on lag leaves out all but the last 40 s of a warm-up.
- The scripted races of pages have no relay, and so no last values. Where they once ended a page while somebody was missing, several now hear everyone first.

## Not read

- The 18 deleted classes were not compared case by case with their successors. They include `ReconcilerTest`, `PageEndsTest`, `EpisodesTest`, `HeldFiringsTest` and `CatalogUpgradeTest`.
- The judge's new classes of membership, such as `RollCall` and `Tenures`, the bench's fleet, the replay, and `testing/tools`.
- The fixture `ScriptedCluster`, the console's tests, and the PromQL fuzzer but for `Comparison`.
- `OtlpTest`, `OtlpServerTest`, the daemon's tests of StatsD, pages and log tails, and most unit tests of the model, the protocol and backups.

## With the flat data path

Each of these was reviewed independently, unless it says otherwise. Ports to new signatures are left out.

| check | change | verdict |
| --- | --- | --- |
| 305, 310 and 405 | Their marked tests became tests of what remains, beside an argument that no design can see it. | Weaker. The arguments hold. |
| 1045 | `connections` now means the kernel's count, with `CLOSE_WAIT`. | The fault went with the old meaning. |
| `for` | No beat is left out of the last 10 s. | As strict, and it costs 1503. The recorder's windows are all shorter, so it cannot see a pause. |
| `WhoCounts` | A run that was only heard need not be in an answer that gives its zone as silent. | Looser than its reason, since an answer can excuse itself. `PostponedRosterTest` holds the case that was mended. |
| `OwnRanges` | It allows four kinds of range that are rightly wider. | Two were too loose, and their tightening is unread. |
| `KnownOutliers` | A new run is held to its own limit. | Right. |
| the audit's `doubt_recovers` | It subtracts 15 ms of cover, where a reading may now have 1 ms. | Weaker, so 1501 stays open. |
| `PageDeliveryTest.aPostThatStalls` | Its timing was changed after one failure. | The cause was inferred, and not shown. |
| `FormulaTest` | Widths are shared by noise. | Unread. |
| windows through a restart; `window-outlasts-correction.test` | Lost time is unknown, so a new server is missing for one window even if it lacks the metric. | Unread. |
| `dashboard.py` | `irate` is compared to within 25%, and one refresh in three may agree. | It is new. Quote its share with both. |

## With rule files and flat programs

[The check of that work](check-of-the-million-and-rules.md#changed-tests-and-oracles) lists its changed tests, of which three are weaker than they were.
Afterwards, `ApplyCommandTest`'s refused query became a subquery with a step, since one without a step now runs. Nobody else has read that change.

## With the agent's record of lost time

Each of these was reviewed independently.

| check | change | verdict |
| --- | --- | --- |
| `ChronyMonitorTest.aHostWithChronyUsesItUnlessItIsToldOtherwise` | It went with the default that it tested, for `ArchitectureTest.chronydIsBelievedOnlyWhereASettingNamesIt`. | Weaker, since a default of `chrony` would have passed. `ConfigFileTest` and `ConfigOptionTest` now hold the defaults. |
| `RememberedWindowsTest.afterACrashARateGoesOnButAPeakThatMayHaveBeenLostIsUnknown` | It is renamed to a restart, with the same assertions. `CheckpointFileTest` has a rate after a crash. | As strict for a restart, but only the generated test had a peak after a crash. `afterACrashNeitherARateNorAPeakGoesOnAndBothComeBackExact` has both. |

## Since 149041e4

Each of these was read independently, and held to 149041e4.

| check | verdict |
| --- | --- |
| the bench's judge of unheard zones | Stricter for a site that was heard. It now excuses the unready servers at the sites of any zone that a widened answer names, even with nobody missing, and takes the answer's word for that (1612). |
| `TrueAlerts.hasHeldAroundGaps` | Stricter: at most one window of gaps, and none in the last 10 s. It still allows those to an alert with no tolerance. |
| `TrueValue.mayHaveSeries` | Stricter, since a server's inputs now come from the model and not from the product's roster. |
| the audit's claimants | Stricter. But the judge of the daemons crashed at a query that is given as text, which is mended. |
| the audit's gap drill | As strict in its verdicts. It accepts one more outcome of a pause, which is that the same member leads. |
| the audit's `zone_silent` with nobody missing, its `act_on`, and `groups_are_complete` | Looser, by the [rule for late zones](../docs/membership.md#unheard-zones). They now need an unheard zone at a site that the query selects, and forbid `act_on` without a tolerance. Only the checks of bystanders and recovery ask whether the zone was truly unheard. |
| the audit's ranges after all coordinators died | Looser, by the fix of 1617, and more so than that needs. It now takes the death of every coordinator and not of three, an open end, and a missing member in the forgotten zone. |
| `ClusterTimeTest` | It is new, but had been eased: a step of 0.5 s was moved from a window of 20 s to one of 60. The old cases are back, and expected to fail (2046). |
| the tests of 1804, and `TroubledServer` | They are new. After a small slip a formula may now be an interval that holds the truth, where it had to be exact or unknown. |
| `OwnAlertsTest` | Stricter. It lost no assertion. |
| `MirrorTest` | Stricter, but for one case that follows the fix of 1778: a coordinator's problem must not page at once, and must page after a minute. |
| `infinite-gauge.test` | Two queries had to be exact, and now use their 1%. Two with a bound of 0.0000001 take their place. The old expectation was run, and fails with a true interval. |
| `ApplyRulesTest` | Stricter. Its stub keeps what was sent, and no longer goes by the command's output. |
| the mock of `LateWritesTest` | As strict. It rebuilds the request from its parts, and fails if none came. |
| `MembershipTest` | The same assertions. Its idle servers' zone now has a relay, and a new case demands that nobody is retired from a zone without one. |
| `RelayLearnsTest` | Its new test cleared only one relay, where the old one cleared every other host. It does again. |

[The audit's runs](audit-with-restored-checks.md#a-whole-audit) prompted these changes of it. [They were read later](#a-reading-of-what-was-left).

| check | change |
| --- | --- |
| `reasons_are_possible` | It judges every answer of a coordinator that has heard nobody (2420). |
| `trespassers_are_refused` | It takes the 503 of a coordinator that is starting, but only after a kill and until that coordinator has served anyone. |
| the time of an automatic retirement | It follows the standby's search (2053). In the drill it may come 2 s later than before, and must not come in the first 3.8 s that it once could. |
| `a_new_lease_waits` | If both leases give an answer's expiry, its instant decides. Such an answer counted as old, and was not judged. |
| `is_whole` | Each group must be whole too. That is stricter for bystanders and recovery, and lets one group's `source_late` flag a silence. |
| `a_restore_gives_all_back` | The marks of ranges must be those of the backup, and exactly those of the unheard for a dead server. |

## A reading of what was left

This reading is independent of the changes. It asked of each check whether it is as strict as the promise, and takes its truth from outside the product.

| check | verdict |
| --- | --- |
| the audit's `reasons_are_possible`, in `reasons.py` | Stricter for a coordinator that has heard nobody, by the audit's own record of kills. It was wrong for a coordinator's own queries, of which it wanted every zone named. **Mended:** it goes by their alert's selector. `source_late` must now come with `late`. |
| `results.py` | **Still looser.** `lacks_a_list` takes an answer's word that a selected zone was unheard. That excuses only a widened answer with no `act_on`, which the checks of bystanders and of recovery count as a loss. |
| `trespassers_are_refused` | Stands. The request is still refused, the kill is the audit's own, and a coordinator that never serves fails the check of recovery. |
| `a_new_lease_waits` | Stricter. An answer that fits both leases was passed over, and is now judged, by the time at which the audit's write was acknowledged. |
| `is_whole` | Stricter for bystanders, but looser for flags, since one group's reason was enough. **Tightened:** the answer itself must flag a silence, as at 149041e4. One with `late` is not whole. `lapsed_leases_show` no longer takes `too_wide` to show a lapse. |
| `a_restore_gives_all_back` | Stands. It demands exactly the documented marks, and knows the dead from its own record. |
| the time of an automatic retirement | Stands. Both ends follow from the manual's 6 s and the audit's own time of death, and the window is a beat shorter than it was. |
| `MirrorTest` | Stands. It lost no assertion, and its one changed case checks both sides of the minute. |
| the tests of 1804 | Looser than the fix. After a pause of 15 ms a rate or a slope could be unknown, and a formula could be of any width. **Tightened:** each must hold the truth, and be within 5% of it. A first guess of 3% failed for a slope, which a slip of 0.6% widens by 3.8%. |
| `infinite-gauge.test` | Stands. A bound of 1% promises no exact answer, and the two new queries demand one to within 0.0000001. |
| `OwnRanges` | Looser than the fix of 1617. **Tightened:** only a coordinator that started after some server may leave a silent zone's ranges open. It may still do so when a peer could have told it them, which `aSilentZoneKeepsItsRangesThroughARollingRestart` forbids. |
| `TrueGroups`, `ClaimedMembers`, `Truth` | Stand. They only hand on the model of the fleet and the unheard zones, or lost a parameter. |
| `Attendance` | Stricter. All three excuses are gone, and it goes by the wire alone. |
| `WhoCounts` | Stricter. A bounded answer has no excuse. A widened one may leave out a server that is not yet ready only by naming its zone, as the manual says. |
| `Usable` | **Still looser,** just as `results.py` is. `Recovery` limits it once faults stop. `ForgedAnswersTest.anAnswerMayNotBlameAZoneThatWasHeard` is expected to fail. |
| `FleetModel` | Stricter, but a server that had ever been in the inventory could have any labels. **Tightened:** they must be those of an inventory or of a run. |
| `TrueValue` | It reads a member's labels from the roster, and `WhoCounts` holds those to the model. But a record that matched none of its server's runs was taken to have any series. **Tightened:** it has none, unless it is open. |
| `anAlertmanagerThatIsSlowerThanAnAnswerLastsIsWaitedForTheNextTime` | Narrower, and rightly. The test that it replaced wanted a first post waited for after its answers had expired, which is bug 1030. This is the test of 5f83fb2f, with a reply after 4 s in place of 1, and another has the first post while its answers are current. |
| the guarantees, on a rate across a clean restart | The argument holds, now that no crash is bridged. To bridge is still a choice, which an agent without `state_dir` does not make. **Corrected:** it left out that any function bridges the step for a metric that is absent on both sides. |
| `StrictAlerts`, for formulas and series | **Still looser.** It allows one window of gaps, since it is not told whether an input was unread at a beat. |
| `TrueAlerts` | **Restored.** A wait may leave out a beat at which its condition failed only if a server had no value then, has started since, or has not been heard since the answer's instant. That holds with a tolerance too. `ForgedAnswersTest` has a firing that it must reject. No seeded trial has a `for` of over 6 s, so only scripts reach this. |
| `LatePartialsTest` | **Restored** in its delay: 0.7 s runs beside 1.15 s. The first form, which stood for four minutes, wanted a useless answer before the usable one. At 0.7 s every first answer must now have all the late partials. |
| the audit's gap drill | It now says so if the member that it wants never leads. |

Another independent reading covered the changes in bold, and those for bug 2422. Each is at least as strict as before, with three exceptions.
Two are right: `reasons.py` wants only the zones of their alert named by a coordinator's own queries, and `speed.py` now takes `late` to flag a silence, as the guarantees do.
The third is slight: `TrueValue` is stricter where it excuses, but `GaugesAsSeries` no longer demands word from a server whose record matches none of its runs.

## Before the last check

This reading is independent of the changes. The recorder is kept outside this repository, and was changed during [its runs at 0414671e9](last-check.md#earlier-checks).

| check | verdict |
| --- | --- |
| `HardshipTest`, with `TIES` | The same four seeds run, with the same trial. Three must each have a bounded answer now, where one among all four was enough. **Weaker for seed 2,** which is expected to fail (2502): any failure satisfies that, and nothing after the first is judged. So `lopsidedPathsCostOnlyWidth` was added, which allows that seed no other kind of failure. |
| `testing/upgrade/upgrade.py` | As strict if the protocol's version rises. Within one version it rightly skips the refusal of old processes and the conversion under writes, but tries no mix of old and new coordinators in their place. It takes the versions from the product's status. |
| the recorder's `widened_windows_are_true` | Right, since the interval is of all members. **Still looser than the promise,** as before: one that holds only the reporters' value passes. |
| its `silence_clears_no_alert` | Right. Another coordinator's `clear` only adds an instant, at which the recorded values must still fail the condition. |
| its `no_page_is_lost` | **A little looser than its reason.** One skipped beat at which the condition only *may* have failed puts off the demand for a page by three beats. `pages_end_only_on_evidence` still judges each end. |
| its `writes_survive` and `pages_end_only_on_evidence` | Stricter. Each had been blind to one forgery. |
| its forgeries | Each changed one is still a real breach. One that finds nothing to falsify now counts as not made, and no longer as unnoticed, so quote both numbers. |

## With the fixes of bugs 2516, 2690 and 2712

This reading is independent of the changes.

| check | verdict |
| --- | --- |
| the bench's `SeriesQuery.noteValueOfAlert` | More lenient, and rightly. The readings, and who was alive to take them, come from the workload and the record of its agents. The answer only names its missing, and `RollCall` checks those names. A later firing passes only if the condition truly held at the earlier beat. `aLaterFiringMayCountNeitherADeadMemberNorMoreThanALivingOneRead` was added: it refuses a threshold 0.01% above the true sum, and fails if the judge counts a dead server. **A little looser than the manual,** which has replays only for a `for` of 10 s or more, since the judge cannot tell a replay from a late report. |
| `ExpiredCertificateTest` | Stricter. It wanted the same verdict before and after `add`. It now wants trust at both, and none in a resumed session or after `drop`. Its loop repeats only the set-up, and ends at the test's timeout. |
| `ApplyRulesTest` | As strict. It expects the new spelling of the same pattern, which the old one does not contain. |
| `UpIT` | As strict. It waits for the same line, and shows what was printed if that never comes. |

## The recorder, before its last runs

This reading is independent of the changes, which were made at 525e24b59 after eight forgeries had [gone unnoticed](last-check.md#earlier-checks). Nothing else in the recorder changed.

| check | verdict |
| --- | --- |
| `tolerant_alerts_with_for_clear_truly` and `_fire_truly` | Stricter. The old tests stay, and each answer must now also be true over the members that its own coordinator heard, in the plain window. Values come from the record, but who was heard comes from the answers. Their forgeries are unchanged. In seed 93003 it noticed 82 of 84 forged clears, against 4 before. |
| the forgery for `widened_series_are_true` | Right. It leaves out windows, which that check never judges. `widened_windows_are_true` has its own. |
| the forgery for `no_window_bridges_a_long_gap` | Right. It takes a third of a counted window's samples out of the record, which is a breach, where the old one often was none. It removes them for every member, so it does not show that one server's gap is noticed. |
| the forgery for `no_evidence_is_missing`, without the gauge | Narrower, and rightly, since only a silent server must be missing there. But it goes by the answer's reason, while the check knows only the silences that the recorder caused. So it can still forge what the check cannot prove. |
| `prometheus_values_are_within_their_bounds` | **Looser.** A value may now be that of 425 ms after a beat, when Leeway does retry. It must still be true of an instant in the 3 s before its point. The check allows that instant after every beat, and not only after one that was too wide. |

A forgery counts as noticed if any of about 50 forged answers is. That shows that a check can fail, and not that it sees every breach.

## Safe defaults

A second reader found each as strict, or changed only by a break that the design names. The cases of 1601 and 1602 now need a witness, and the guarantees state what is left without one.

| check | change |
| --- | --- |
| `QuestionsTest`, three cases that read past a dead server | They send `tolerate`, since an instant query no longer tolerates it unasked. They expect the same values and warnings. A new case expects a refusal without it. |
| the audit's and the machines' coordinators | They are given `--clock-error 1ms`, which was the default. |
| `ApplyCommandTest`, the dry runs that prune | They give `--force`, which the real run needs, and may send `POST .../check` as well as `GET`. The forced `--prune-metrics` also prunes the queries, as a real cluster demands. |
| `MembershipTest`, the marked cases of bugs 1601 and 1602 | They asked members alone to notice old folders, which none can. The same folders are now shown a position, and no reader may be served afterwards. |
| `QueryScriptsTest.aMaxOrAMinPassesOverAnInfinityThatLoses` | `sum(-left) > 5` at -Inf was expected to be unknown, and is now expected to be clear, as in Prometheus. |
| `FleetTest`, the marked case of bug 2342 | It extends the window by the new command, and expects the same members. |

## Alerts that are never blind, and Alertmanager read back

A second reader found each as strict or stricter, apart from the reversal that the design asks for.

| check | change |
| --- | --- |
| `OwnAlertsTest.aWindowThatFillsIsNoAlertAndNorIsTheWaitAfterIt` | Reversed on purpose ([bug 3062](bugs/bug-3062-a-blind-rule-raises-nothing.md)). A window may now fill for a minute, and not for five, without an alert. |
| `OwnAlertsTest.aWindowThatNeverFillsIsAnAlert` | It is now one case of a test of every reason, which wants the alert after 185 s and not 490. |
| `FakeAlertmanager` | A read now gives its active alerts, as the real one does. It gave none. The test of a late start also runs with reads refused. |
| `ScriptedCluster` | After a second review it takes the answer that clients get, and not the review's own result. |
| the marked tests of 405 and 1613 | They still fail, and their marks now call that an assumption. |
| `PageDeliveryTest.letThePageAge` | It counts the posts since the first read, and not the latest, since reads now recur. One test calls it after its coordinator has stopped, so that only the next one's post can count. |

## Overload

A second reader has accepted these. The removed test also showed that a question is answered once the overload ends. `OverloadTest` now shows that it is no longer refused, but not its answer, which the invariants cannot judge.

| check | change, and the rule that it follows |
| --- | --- |
| `QuestionLifeTest.aCoordinatorThatStaysLateRefusesNewWorkUntilItKeepsUp` (1630) | It paused a coordinator with one query for 0.3 s in each second, and expected a question to be refused after 18 s. [Admission by headroom](shedding.md) replaces that rule, and such a coordinator has time to spare. `OverloadTest.whileQueriesAreShedOnlyWhatWouldBeServedIsAdmitted` expects the refusal of a question and of a put in a real overload, and admission once it ends. |
| the tests of settings, and `upgrade.py` | They expect `controller_tokens` too. |
| the simulation's `Writes` | It sends a write again after `BUSY`, as clients do. |

## Gaps and pushed series

| check | change, and the rule that it follows |
| --- | --- |
| `LostSamplesTest`, on drops (2470) | A page's name that was never pushed now outlasts a drop, so the case of a page that is no known exporter expects a value. `aPagesMetricMayAlsoHaveBeenInDroppedDatagrams` pushes the name once first. The two tests of ambiguity became one that expects both inputs' sum, and an empty window after a drop. |
| `TrueAlerts.hasHeldAroundGaps` and `alerts-for.test` (1771) | Beats without a sample no longer count towards the one window of gaps, or need 10 s after them. No pause may be longer than the window. For a plain gauge the truth must show a member without a value. For formulas and series the check takes the answer's word for which living members are missing. |
| `StatsdSeriesTest`, the marked cases of 2348 and 2792 | They wanted a sum to stay unknown, which the design rejects. They now expect the agent to tell of the forgotten value when asked, and `PagesOutlastSendersTest` expects the pages to stay. |
| `OtlpRefusalsTest`, the marked case of 1634 | The sender must be refused until the operator's command, and believed after it. |
| `LostSamplesTest`, the marked case of 1822 | Its mean now allows partial windows. A mean that does not, a sum, a count and a maximum must still wait. |
| `ReportedSeriesTest` and `series.test` (1804) | Every window is widened by 200 ppm. Where a healthy rate had to be exactly 100, it must now be exactly that much wider. A ratio of 5 over two servers must hold 5 and be within 0.003 of it, where it had to be within 0.001. |

A second reader found that each change follows a break that the design names, but for one.

- **`StrictAlerts` was too loose, and is mended.** It took the answer's word for who had no sample. The simulated world must now show it too: a gauge without a value, an input that failed or was not read, or an agent under 10 s old.
  In 30 seeds it bore out all but 11 of 5,742 such answers. Those 11 beats count as unseen. No planted bug tests this part.
- **`TrueDeadHosts` is now looser.** It had not been taught the pause of bug 1771, and seed 6104029 failed. A rule with `or silent` that fires over the reported may now pass over beats at which its server was heard, but
  its simulated agent was under 10 s old or its input had failed within 10 s. It must still be down at a whole window's beats, and no pause may be longer than the window. A rule on `leeway_source_up` may pass over none.
  A second reader traced that seed apart, and upheld the change: it is the documented pause, and its truth is the simulated world's. Its 10 s are longer than a page takes to be read, so it would miss a few wrongly skipped beats.
- `TrueAlerts` excuses a beat at which any member had no value, so it did not catch bug 3240. `alerts-for-spikes.test` does.
- A slope in `ReportedSeriesTest` is 0.2% wide, five times as much as a rate. On real processes a rate met `within 0.05%`, and a slope no longer met `within 0.1%`. The changelog says so.
- Four parts were taken out in a copy: the drift, the restart after a lost beat, an aggregate's pause without samples, and the hold of a forgotten sender. The new tests failed for each.

## Last reports

The rows about 1617 were [undone](#a-second-reading-of-these-of-recorded-names-and-of-open-ranges).

| check | change |
| --- | --- |
| `InstantDigestsTest.aMemberThatMissesOneBeatOrComesLateMovesNoCentre` | A digest now counts each last report as a report. The case expects the same one group, and that one last report. |
| `TrueTalliesTest`, on last values | Two cases read the digest where they read a recall. That no value counts for an instant before its own is now a case of `KnownReportsTest`. `RecallTurnsTest` (1727) went with the asking, and `ReportTellerTest` limits the traffic instead. |
| `OutlierTest.aSilentOutlierIsRememberedThroughARestartOfEverythingOrANewUnit` (1617) | A dead server's range is now open at both ends after a restart of everything, so the first half no longer leaves such answers out. The second shows that the catalog's mark was cleared by restarting only the coordinators. |
| `OwnRanges` (1617) | **Looser.** It allows an open range for a server that the answering run of a coordinator has never counted, and whose gauge the zone's relay had not counted between its takeover and the beat before, or whose present run lacks that gauge. `UncheckedRangeTest` requires a finite one while a relay or a coordinator is left. |
| the audit's `the_missing_cost_their_own_range` (1617) | **Looser** in the same way. After all coordinators were killed, it allows an open range for a server that no bounded answer has counted since, and not only for such a zone. |
| `dead-servers.test`, and `PagesEndOnEvidenceTest.aServersPageEndsThoughAnotherCulpritsLastValueIsLost` | They need the last values to be lost, which a restart of the coordinators no longer does. They restart the relays too, and expect the same. |

## Exporters

[The design](one-input-and-its-limits.md) gives the reasons, and a second reader has accepted these. The case of `OperatorTest` was `aBucketThatOnlySomeOfTheAddedHistogramsHaveIsUnknown`, and is stricter under its new name.
`histograms.test` asks less of the interval, by the break that the design names. `StubCatalog` only answers two more requests.

| check | change, and the rule that it follows |
| --- | --- |
| `OperatorTest`, on a lacking bucket | The bucket was unknown, and must now be exactly 2 to 6: from what Prometheus adds to that plus the next bucket. |
| `histograms.test`, `median` and `nested` | Each had to hold a value near an edge of the span that all servers share. Each must now hold Prometheus's number, and the number with all of the odd server's requests in the lowest bucket. The real quantile is checked by `bucket`, which `median` did not check before. |
| `PrometheusInputTest`, on an explosion | 5,001 series were over the limit. The page now has enough to pass the limit of memory, and the log must name that limit. |
| the reproduction of `over_limit` that said `no_series` | Its 5,100 series are now within the limits, so one series also has overlong labels. |
| `OtlpFixture` | An exponential histogram now states its count, since one whose buckets are not its count is refused. |

## Profiles

| check | change |
| --- | --- |
| the scripts of `absent` | The steps `explained` and `unexplained` are gone, with the record that they wrote. Every expectation stands without them. |
| `dead-servers.test` (1625) | A rule that is put after a server's death now fires for each of its jobs. It fired with no `job`, or was unknown. |
| `PagesEndOnEvidenceTest.anEditEndsThePagesOfDeadTargetsThatItLeavesOut` (1625) | An edit from one job to another still ends the first job's page. The dead server's other job now pages, where it was unknown. |
| `OwnAlertsTest`, the four cases of maintenance | They give the snapshot a holder in maintenance, where they gave a roster, and expect the same alerts. They no longer look for a record in the catalog. |
| `QueryScriptsTest`, the marked case of bug 2230 | Its reader has the fallback that `apply` now writes, and must also hold the true value. |
| `RecordedRulesTest`, the two cases of shared watches (2231), and `NameDigestsTest` | They are gone, since there is no watch or digest. `ManyNamesTest` and the scripts with many names stand. |
| `ApplyRulesTest`, five cases in which a second `apply` asked the fleet for a name, or for stopped readers | They are gone, since the cluster changes the reader's form. `recorded-name-fallback.test` has the living and the dead server. The case of bug 2232 now expects no question at all. |
| `ApplyRulesTest`, three texts of readers | They go on with `else (...)` after `recorded (...)`. |
| `DatagramTest`, the bytes of a report and an order | The sender's version is 12. |

## With the one rule for tolerances

These follow from [the rule](one-rule-for-tolerances.md). Each now expects less to be usable or clear.

| check | change |
| --- | --- |
| `series.test`, `tolerance-of-a-groups-only-holder.test`, `tolerance-of-an-emptied-sum.test` | A group whose only server is missing is listed as unknown, where it used to vanish. So the whole answer is not usable, a ranking that it led is not, and a high alert is unknown like a low one. Each now also expects that the other groups stay usable or clear. |
| `tolerance-of-inner-groups.test` | `sum(sum by (app) (req))` is a result over several groups, and is 900 with the short one as last reported and 300 without. It is now unusable. |
| `tolerance-of-named-metrics.test` | A server that died before the put is one of two holders of `errors`, whatever codes it had, so 40% no longer covers it. |
| `tolerance-of-a-failed-exporter.test` | The failed server is the only holder of `days_left`, so that alert is unknown at once. The old expectations, clear and then unknown, are kept for a second metric that has another holder. |

### A second reading of these, of recorded names and of open ranges

| check | verdict |
| --- | --- |
| the six scripts above | Sound. Each new expectation follows from the manual's rule, and none makes more usable or clear. |
| the five cases of `ApplyRulesTest`, and those of watches and digests | Sound. They tested questions that are no longer asked. Their outcomes stand in `recorded-name-fallback.test` and `ManyNamesTest`. One text was no longer required to have its `else`, and now is. |
| `OwnRanges`, `OutlierTest` and the audit's `the_missing_cost_their_own_range` (1617) | **Restored** to what they were at `295e4b20d`, since [the fix was undone](bugs/bug-1617-mark-is-lost-with-the-coordinators.md). Both checks had been looser than the manual's rule. `OwnRanges` excused any coordinator that had restarted, though its peers knew the server. The audit did not ask whether the relay had been replaced. |

## A seed that passes again, and a longer limit

- **`HardshipTest`, with `TIES`.** Seed 2 passes again, so it is back among the seeds that must. Its marked case and `lopsidedPathsCostOnlyWidth`, which allowed it one kind of failure, have gone. That is stricter. Bug 2502 keeps its marked case in `ClockSyncTest`.
- **`UnreadableWriteTest`.** A query may now have 100,000 characters, so its selector was lengthened to lie at that limit as it lay at the old one. Its assertions are unchanged.
- **`LauncherIT`.** `query add` now reads the query first, to keep its labels, so the mock server answers that read with a 404. Its assertions are unchanged.
- **The console's test of an alert's advice** now looks only inside the list of alerts, which is stricter.

A second reader has accepted both.

## The tests that went between `295e4b20d` and `0c237e072`

Someone who wrote none of them matched all 29 with the commits that removed them. Those that the tables above do not name are these.

| tests | verdict |
| --- | --- |
| two of `MembershipTest` (1601, 1602) | They asked a member to notice by itself, which no disk can. Their successors need a position that a relay kept, so the promise rests on one relay outlasting the rollback. |
| three of `LostSamplesTest` (2470) | **Looser,** by the rule that a page's name which was never pushed outlasts a drop. A name that is first pushed in the very datagram that was dropped is missed until it is pushed again. |
| one of `FleetTest` (2342) | Its successor uses `maintenance extend`. Repeating a window still selects its servers anew, which another case requires. |

The same reader accepted `StrictAlerts`, `TrueFormulas` and `TrueSeriesAlerts`, whose excuses now need the simulated world to agree. `TrueFormulas` asks only that some member lacked a value, and not that the missing one did.
The rows of "Last reports" and "Profiles" that the second reading above does not name have had no second reader.

## With the independent test of alerts

A second reader has accepted these.

| check | change |
| --- | --- |
| `MirrorTest`'s link, and that of `testing/prometheus/rules.py` | They allow the parameter `cluster` ([bug 3200](bugs/bug-3200-cluster-ends-anothers-pages.md)), and the first requires it. |
| `RandomWideIncidentsTest` | Its seeds and checks are the same, and are now in `TrueWideIncidents`, so that planted bugs can run them. |

## With the fixes of inputs and senders

A second reader has accepted these. `HostileDigestTest` follows a limit that the product raised, and still refuses a row over either one. The new `TrueSenders` takes its truth from its own record, but
its pods never overlap, its agents never restart, and no new pod comes to the server at fault. So it missed [bugs 3660](bugs/bug-3660-a-deploy-ends-a-dead-senders-page.md) and [3661](bugs/bug-3661-another-apps-sender-is-a-successor.md).

| check | change |
| --- | --- |
| `UnreadInputsTest.anUnreadInputOfAnotherJobOnAnotherServerCostsNothing` (3100) | Its unread feed now has a `Claim`, as a daemon's has. What it asserts is the same. |
| `PagesOutlastSendersTest.aNewerSeriesOnAnotherServerSucceedsTheSender` (3241) | The newer series is pushed, as a sender's is. It was on an exporter's page, and such a series on another server still succeeds nobody. |
| `HostileDigestTest.aRowThatListsMoreThanAnyCombinerWouldIsRefusedInADigestAndInAPartial` (3060) | Its row of 1 MB in 1,000 keys is now within the limit. It tries rows just over each of the two limits instead. |
| `StatsdSeriesTest.aLaterRunAwaitsTheGaugesOfAnEarlierOneButNotItsCounters` (3080) | The reply is still unknown, and must now have the lost sender's labels too. |
| The planted bug `AN_UNLISTED_SERIES_WAITS_FROM_WHEN_ITS_ALERT_WAS_PUT` | It patches the same assignment, whose text has changed. |

## With the values of labels in profiles

A second reader found each as strict as before, or stricter. None of them has a label with over 16 values, which is how [bug 3580](bugs/bug-3580-ranking-without-a-server-that-died-with-its-relay.md) passed.

| check | change |
| --- | --- |
| `TrueTolerances` | It is stricter. A missing server counts in its app whether or not a last report of it can have been kept. |
| `OtlpSendersTest.anotherInstanceOfAJobLeavesTheProfileAsItIs` | Its second instance has another value of a label, which a profile now lists. A third, with the same value, must leave the whole profile as it is, and the second its names. |
| `PrometheusInputTest.aJobIsUnreadInItsProfileUntilItsPageComesAndKeepsItsNamesThroughAFailure` | It expects the same names, and the values of labels too. |
| The marked test of bug 2030 | It passes since bug 3580 was mended, because no query had asked its server before. A new marked test has an earlier query. A second reader has accepted this. |

## With the timeline

The last three rows have had a second reader, and the others await one. The two changed assertions are as strict as the new behaviour allows, and bugs 1642, 2320 and 2410 have tests as strict as before.
These were looser, and have been restored:

- The test of bug 2482 passed if every step was gone. It now requires that the oldest beat is whole.
- Nothing required that a full history uses half its size, that ever-new queries or groups take bounded room, or that a limit keeps the latest points *within* a span.
- `TrackKeyTest` had no successor. `TrackNameTest` has both its cases.

| check | change |
| --- | --- |
| `LostCatalogTest.aCoordinatorThatHasReadNothingSavesNoBackup` | It required that the `state_dir` did not exist. Every coordinator now makes `timeline` there, so it requires that nothing else is in it. |
| `AlertsAndRankingsTest.anEntryEndsWhenTheNextRankingLacksItOrItsAnswerExpires` | It required that a deleted query's past rankings vanish. They are now kept like its other series, so it requires only that they end. |
| The tests of the rings in memory, in `HistoryTest`, and `TrackKeyTest` | They went with that code. `HistorySizeTest` checks the same promises of the disk: those of bugs 1642, 2320, 2410 and 2482. |

## With a cheaper beat by zone

A second reader has accepted these. `OverloadTest`'s lower limits on what is served are now harder to meet, and its upper limits only show that there is an overload. A sum `within 1` was never promised to be exact.
The replay's clients now test just what the Java client does, and withdraw at the answer's own expiry, so one that expires too late is still an offence.
The planted bug of a ranking's ceilings is caught by `FallenLeaders` and no longer by a seed (ee6f49aa3), so nothing shows that the random trials reach it.

`ShedInOrder` had gone blind, which its planted bug showed. It looked only for a lesser query that was answered *after* an alert had been shed, and since 544f3cff5 the shed answers come last.
It still does, and now also refuses the other order at three beats in a row. A cut in the middle of a beat can give that order honestly, but cuts do not come at every beat.

| check | change |
| --- | --- |
| `OverloadTest` | A step takes 240 µs and not 200, so every case is a heavier overload. Frames had become smaller, so 2,000 queries no longer just fitted, and two cases failed because more was served or admitted than should fit. No assertion has changed. |
| `lost-gauge.test` | It expected an exact answer of a sum `within 1`, which held only while no plan fell between a jump and that beat. Its bound is now 0.5, which leaves a whole number no slack. What it expects is the same. |
| `PlantedBugsTest`, `MarketTest`, `ShedLevelTest`, `MetadataCostTest`, `SharingTest` | One planted bug patches a line of `Rows` that was rewritten, and the others follow new signatures. `SharingTest` waits for as many turns as it did, which are now twice as long. |
| A replay's clients | They withdraw every answer that has expired, as the real client does. They kept those without one range, such as rankings, so a late coordinator could be charged with breaking the lease, or credited with answers that had expired. |

## With values as steps

A second reader has accepted these, but for the last, which was looser and is undone. A digest or a partial can no longer be read by itself, and its cells come in the order of their base.

| check | change |
| --- | --- |
| `RenewedKeys` (5ec9f6fd9), `AnyProposal` (547913a37) | A refusal of an honest digest is a violation, where it was an exception. The checksum now refuses two planted bugs that used to give wrong values. |
| `PartialsOnALinkTest` (7d453d0b4) | Two assertions on the keys of a later message no longer require their order. |
| `HostileKeysTest`, `SeriesPathTest`, `AnyProposal`, `RareCases.TwoOwners` (7d453d0b4) | They read digests and partials by following their links from the start. No assertion has changed. |
| `RowsTest` (7d453d0b4) | Its round trip no longer has a rest, which reports do not have. `StepsTest` covers rests. |
| `ReportTellerTest` | Its keys are 14 bytes longer, since each value is 14 bytes shorter, so that a report still takes 10 kB. No assertion has changed. |
| The fuzzer's `Distortion` (7d453d0b4) | It cannot read a digest that takes steps from centres, and distorts a made-up update in its place. So it reached fewer real updates, and after one lie the checksum refused the rest of the session. A liar now rewrites each digest to stand alone (`StandaloneDigests`), and `ReplayTest` requires that it can read them all. |

## With the end of agents before version 11

A relay now refuses such agents, so what these tests showed can no longer happen. A second reader found none looser for the versions that are still read.
`upgrade.py` does not check that such agents' servers are missing before they are upgraded.

| test | change |
| --- | --- |
| `OldAgentTest` | Its old agent is of version 11, and must count in full. The four tests of versions 0 and 8 are removed: `itsGaugesCountAndItIsMissingFromQueriesOfSeries`, `itIsSentNoExpression`, `oneOfVersion8CountsInWhatItCanHoldAndIsOutdatedInTheRest` and `itsSeriesCountOnceItIsUpgraded`. |
| `StandbyTest` | `agentsOfVersionFiveHoldUpNoRollingUpgrade` and `oneUpgradedAgentIsEnoughForAStandby` are removed. |
| `PacketCodecTest`, `DatagramTest`, `JoinServerTest` | Each required that such an agent is read, and now requires a refusal that names the version. |
| `testing/upgrade/upgrade.py` | It upgrades such agents at once, and then requires their series too. |

## With answers without the catalog

[The entry](without-the-catalog.md) tells of the change. A second reader found none looser than answering without the catalog requires. A first read comes before any acknowledgement,
so the new date is the stricter one. Two checks lean on others. `CatalogHistory` takes the catalog's word for who is established, so only `WritesBeyondACut.Unknown` catches a newcomer that acknowledges.
`TrueAmendments` accepts any earlier goodbye of an id, and leaves a server that has come back to `WhoCounts`. `PostponedRosterTest` also has one script that now stalls the catalog's writes.

| check | change |
| --- | --- |
| `CurrentRevision`, `Usable`, `CatalogHistory` (3e74caf5f) | A change counted from its commit. It now counts from when an established coordinator first had it, since none could acknowledge it sooner. An answer may go by the earlier roster while a later one is overdue and unsettled. |
| `CatalogHistory`, `ClaimedMembers` | An answer may go by an amended roster, once `TrueAmendments` has held the amendment to what agents did. |
| `AwaitedInstantsTest`, `LateListTest`, `LateRetirementTest`, both `MissingMembersTest`, `ScenariosTest`, `UnsettledRosterTest`, `PageDeliveryTest`, `CutOffCoordinatorTest`, `AutoscalingTest`, `PostponedRosterTest` | Their cases of unconfirmed answers stopped only the catalog. A listed coordinator is now down as well, and the assertions are the same. |
| `CatalogTimeTest`, the server's `OverloadTest` | The first admits its coordinator before it starts. The second requires that a coordinator may not write, where it required that it was unhealthy. |
| The audit's `no_quorum_no_bound`, `no_quorum_no_reply`, `no_quorum_is_said` and `no_quorum_is_not_blind` | They held whenever the catalog had no quorum. That is still so of writes. For answers and reads they now hold when a coordinator is out of reach too, which two new faults arrange. The old drill now requires that every answer stays bounded. |

## With twins after a silence

A second reader's verdict is below.

| check | change |
| --- | --- |
| The audit's `impostors_are_not_heard` | It forbade what [bug 2052](bugs/bug-2052-a-zones-only-relay-forgets-twins-in-an-outage.md) requires. With seed 1, a server was cut off 2.5 s after its twin had stopped, and was doubted for four leases after the cut, which made 1,054 breaches. The check now allows that time, and only after a silence that began while the id was doubted. |

## From tracing seeds

A second reader's verdicts are below.

| check | change |
| --- | --- |
| `OwnRanges` | A restarted coordinator may leave a silent zone's ranges open until it has counted that zone. The check forbade that in an answer that was made before the zone was first counted, and only read again after it. It now goes by the order in which answers were first given. Seed 15 showed it, with `--series --hardship RULES` and with `--series --large`. |
| `CatalogHistory.timetablesSince`, `NarrowedRanges` | A new lease, and the clearing of a mark, counted from their commit. Coordinators now answer while none of them can read the catalog, so both count from when one first had the entry, as queries already did. Seed 506 with `--no-churn` showed the first, and seed 115 the second. |
| `GaugesAsSeries` | It took the group `{id=""}` of a query by `id` to have no servers. While the metric is not declared, `id` is an ordinary label, so that group has them all, and it is now held to their values. Seed 2 of `DELETED_METRICS` showed it. |

## From many silent servers

A second reader's verdict is below. [The entry](many-silent-servers.md) tells of the change.

| check | change |
| --- | --- |
| `FarRegionsTest.relaysThatAreBothUselessAreSwappedLessAndLessOften` | It required two to six swaps of two relays that hear nobody, which was bug 3560. That scene is now a test of its own, and allows none. The old limits hold for two relays that each hear agents only while they stand by. |

## A second reading of silent zones, twins and bug 3580

| check | verdict |
| --- | --- |
| `FarRegionsTest`, on relays that are both useless (3560) | Stricter. The old scene now allows no swap, and the old limits hold in a scene that still causes swaps. |
| the marked case of bug 2030 (3580) | Sound. It passes by the new rule, and the case that still fails has a marked test of its own. |
| the audit's `impostors_are_not_heard` (5ebf3ba8f) | **Looser,** and accepted. It allows `duplicate_source` only for a twinned server whose silence began while it was doubted, and only for four leases and a beat. That doubt is the stated cost of the mend of bug 2052, and keeps an answer unknown. The guarantees did not say so until this change. |
| `ShedInOrder` (8f05574f2) | Stricter. It keeps its old rule, and adds one. |
| `ClaimedMembers` | Of two runs of one id in two zones, it named the one without a record for its zone, and took the record from any amended roster of the instant. Where those differed, it gave both runs one name, and `Membership` found one member too many. It now asks the answering coordinator's roster first. Seed 7000136 showed it, and 7020013 with `--large`. |

## A second reading of the checks that failing seeds changed

| check | verdict |
| --- | --- |
| `OwnRanges`, for an answer that is read again (3f48b62d7) | Sound. An answer is held to what was known when it was given. |
| leases and cleared marks, dated by when a coordinator first read them (47a7c0506) | **Looser** for as long as no coordinator has read the commit, and accepted. Nobody can have been told of the change by then, which is how changes of queries are now dated too. |
| `GaugesAsSeries`, on `by (id)` (6bb81fe9e) | Sound. It follows the manual's meaning of `id` for a metric that is not declared. |
| `ClaimedMembers`, on twins in two zones (345daf244) | Accepted. It takes from the answering coordinator's roster only which of two twins bears the plain name. |

## From the mends of bugs 3300 and 2030

These tests required the wrong answer itself, in a scene whose evidence is that of the bug. Each now requires that the answer is unknown.

| check | change |
| --- | --- |
| `UnreadInputsTest.aCopyIsMissedOnceAnotherServerShowsWhatItsJobGives` | It required a bounded sum without a copy of Redis whose job was `varnish`. |
| `UnreadInputsTest.anUnreadInputOfAnotherJobOnAnotherServerCostsNothing` (3100), and the same scene in `testing/prometheus/inputs.py` | It required a bounded sum because a job was called `node`. It now requires that once some server has read that job, and that the server is missing until then. The script now has a server read its job `varnish` too, without which a later sum has a missing member and does not page. |
| two rows of `NeighbouringInputsTest` | They required a sum beside unread jobs called `varnish` and `prod-shop-exporter`. |
| `LostReportsTest.aRankingThatIsPutAfterADeathStaysUsableThroughATakeover` | It required a usable ranking without the dead server that had its leader. It now requires that only once the server is retired, and a new test requires it beside a dead server without the metric. |

## From pending writes

[The entry](pending-writes.md) tells of the change, and [a second reading](#a-second-reading-of-pending-writes-and-regions) follows.

| check | change |
| --- | --- |
| `CurrentRevision`, `Usable` | They dated the change of a query by when any coordinator first read it. A cut-off region may now answer by the old revision while the write is pending. In a run that has recorded both pins and relays, the date is now the earlier of two: when a simulated client was told that the write, or a later one of that query, was done (`Replies`), and when the last living coordinator read it. Every other run keeps the old date, and gains the reply's. |
| `Membership` and all that use `CatalogHistory.rostersFor` | In those same runs, an answer may go by an earlier roster while its own coordinator has not read that the next is settled. It may not once a client has been told of a change that alters the query's members or any metric, nor from the beat that the reply names. `WhoCounts` is unchanged, and still holds every answer to each agent that said it was ready. |
| the same, for a coordinator that starts late | Stricter than at first. One that had read nothing by an instant let every earlier roster count for it, even the empty one, by which `ClaimedMembers` then misnamed a twin. It now counts as having always had what it first reads. Seed 3040 showed it, with `--series --large` and the hardships `CUT_REGIONS`, `UNLIKE_HOSTS` and `BUSY_CLIENTS`. |
| `CatalogHistory.timetablesSince`, `NarrowedRanges` | In those same runs, new settings count from their reply, or from when the last living coordinator read them. A cleared mark has no reply, so it counts from the latter. |

## Successors on a sender's own server (bug 3661)

| check | change |
| --- | --- |
| `StatsdSeriesTest.onlyItsReturnOrASuccessorEndsTheDoubtAboutADeadSender` | It required that a new series `q:new` end the doubt about `q:a`, which is bug 3661. That case now requires the doubt to stay, and a new case requires a new `pod` of `q:a` to end it. |
| `StatsdSeriesTest.aCounterThatHasStoppedStaysInDoubtUnlessANewerOneHasTakenItsWork` | The newer counter differs in `pod`, where it differed in `v`. |
| the planted bug `ANY_NEW_SENDER_IN_THE_FLEET_IS_A_SUCCESSOR` | The same fault, written for the new code. |

## From the mend of bug 3681

| check | change |
| --- | --- |
| `TrueAmendments` | **Looser.** It let no amended roster change a record, which was the bug. It now allows the labels of another run of the same server that has started. The other invariants still hold answers to the runs that are really alive. |

## The marked test of bug 2760

`QueryScriptsTest.anAbsentOfAGaugeFiresAfterARestartThoughItsLastHolderWasRetired` gave its bystander the gauge and no value for it. That server was rightly missing, so no product could have fired.
It now lacks the gauge. With that change alone the test still fails, for the bug's own reason.

## From the bench's relays

| check | change |
| --- | --- |
| `JvmOptionsTest` | A process that holds many of the bench's relays had exactly a packaged relay's options. It now has those and `-Xms`. Its heap of gigabytes grew by full collections of up to 1.5 s, each of which silenced 40 zones. The bench's lone relays still have exactly the packaged options. |

A second reader accepts it. Both kinds of process are still held to an exact list, and `-Xms` changes no limit. The bench's figures for shared relays lack the pauses of a growing heap, which a packaged relay can have.

## From sharing a beat among the workers

| check | change | second reader |
| --- | --- | --- |
| `ThreadIsolationTest` (3540f6fac) | Writers and packers of partials became owners of objects, as sessions are. The walk from an owner stopped at `Evaluators`, since a callback leads from every session through it to every packer. | The new owners are stricter. The stop was **looser:** a task could write to `Evaluators` or a handle unseen. The walk now stops only at another `Packer`, and the test passes. As before, a write to an object that no owner reaches is not judged. |

## From windows over answers, as read by a second reader

| check | verdict |
| --- | --- |
| The refusals in `SplitterTest`, `ApplyCommandTest` and `ApplyRulesTest` (938e59cf2) | As strict. Each form that now runs gave way to one that is still refused, in the same place. |
| `ApplyRulesTest`, of an SLO's rules (938e59cf2) | As strict. It required no warning, and now requires exactly the one about windows, and the rewritten text. |
| `RecordedRulesTest` (938e59cf2) | It lost its refusal of `rate` over a recorded name, which is now made a stage later. That is restored as a test of its own. |
| The reads in `KeeperTest` (be21791b0) | **Looser,** from four reads of a block to five, and needlessly. Four is restored. |
| `StepFilesTest` and `Timelines` (be21791b0) | As strict in what they assert. They now wait for writes before they close, so they no longer try a close with writes under way. |
| `StepLoad` (be21791b0) | It is a measurement, and asserts nothing. |

Two later changes have had no second reader. The rewritten texts in `RecordedRulesTest` and `ApplyRulesTest` have `[2m]` for `[1m]` (bug 4040).
`ThreadIsolationTest` now has windows, and counts the constants of `Terms` among the static objects, which threads may share but not change.

## From regions that are cut off

| check | change |
| --- | --- |
| The clients of `leeway replay` (b3653007a) | They had no place, so they read a cut-off coordinator's answers, and the judge called 11 true ones offences against the lease. Each is now in its region of `network.json`, and hears nothing across a cut, as in the bench. The judge is unchanged. |
| `UsableRegion` (a5d9cceba) | **Looser** than its first form, which never landed alone. Two seeds with seven and eight coordinators missed the 5 s, since their relays had to search for the one inside. It allows 1.65 s more for each coordinator beyond two on the larger side, and the guide states that limit. `CutRegionTest` keeps the plain 5 s. |

## An exact tie of rates (bug 1625)

`QueryScriptsTest.anExactTieOfRatesFiresAnAlert` was marked as expected to fail. It asked for a verdict that is false in another run with the same evidence, as [the entry](bugs/bug-1625-rules-that-stay-unknown.md) shows.
It is now `anExactTieOfRatesIsNeitherFiringNorClear`, is unmarked, and requires `unknown`. The product has not changed.

## A second reading of the mends of wrong answers and pages

| change | verdict |
| --- | --- |
| `UnreadInputsTest`, `NeighbouringInputsTest` and `inputs.py` (5ca1c1422, 472ae7ded) | Stricter about sums, and **looser** about use. They were the only checks that an exporter which nobody has read costs no other input's page, and the script was given a reader of `varnish` to make its page come. The old checks did require a sum that can be short, so they are not restored. What they guarded is now the marked test of [bug 4000](bugs/bug-4000-unread-exporter-costs-other-pages.md). |
| `LostReportsTest` (262d5b96e) | Sound. The old ranking lacked its leader, and the new test keeps the old demand where it is true. |
| `TrueAmendments` (a16d0509d) | **Looser,** and accepted, since the old form forbade the mend. It does not ask that the recorded run has ended, so it would let a twin take the record. `ChurnWithoutTheCatalogTest.aPredecessorThatWasOnlyPausedIsItsTwin` covers that in one scene. |
| `SplitterTest` (0f5a89b8b) | Sound. It pins the new text of one term, as exactly as the old. |
| `StatsdSeriesTest` (ece3c1219) | Sound. The old case required bug 3661, and both outcomes are now tested. |
| `RandomDipsTest`, moved to `TrueWaits` (ece3c1219) | It has the same scene and the same demands. |
| the test of bug 2760 (b8aaa0a92) | Sound. No `absent` may fire while a member's gauge has no value. |
| an exact tie of rates (ec336e475) | Accepted. A verdict either way is false in a run with the same samples. |

These arguments that no design can do better were read too.

| assumption | verdict |
| --- | --- |
| a job is one kind of exporter (3300), no sender says whom it replaces (3661), a failure that died with its witness (3721), and ties (1625) | Each gives two runs with the same evidence, and stays. |
| a value outside its range (1617) | It stays. It did not say that a disk is of no use until its coordinator has started, and now does. |
| a profile that is three minutes behind (2030) | The argument covers only a moment. The rest is a known issue again. |
| what the mends of 3221 and 3662 leave | Each gives a wrong page in the simulation, and no argument was made. Both are known issues again. |

## A second reading of pending writes and regions

| check | verdict |
| --- | --- |
| `CurrentRevision`, `Usable`, `Membership` and the settings (e1fc25bab) | Kept. They are looser only in runs that have both pins and relays, and only until a client's reply, which is the promise. The replies are taken from outside the product. Two things were not recorded. Such a run allows an earlier roster at once, and not after 450 ms, as a copy that is cut off needs. And a reply binds only the roster that its write made, so a write that changed nothing is not checked, which hid [bug 3980](bugs/bug-3980-maintenance-within-a-pending-window.md). Scripts now cover that. |
| the same, for a coordinator that starts late (3324a2d96) | Kept. It only takes rosters away from those that are allowed. |
| The clients of `leeway replay` (b3653007a) | Kept. A client cannot hear across a cut, and the judge is unchanged. But no client of `planet` is inside its cut, so no replay judges those answers. |
| `UsableRegion` (a5d9cceba) | Kept, as a new check that was never stricter in a release. It is not the promise of 5 s: with seven coordinators beyond the cut it allows 13 s, and the guide states that limit. `CutRegionTest` holds the 5 s with three, and so did real processes with four and regions 40 ms or more apart. |

## From windows and pending writes, in the tests of apply

| check | change |
| --- | --- |
| `RandomRecordsTest` | Windows over recorded names were placeholders, which it skipped. They are now subqueries, which it spells in PromQL and compares with Prometheus too. |
| `StubCatalog` | It says that no write is pending, where it had no such path. |

## From undoing the mend of bug 3300

That mend [lost pages](bugs/bug-4000-unread-exporter-costs-other-pages.md), so the checks that were changed for it are as they were at cdcffc1eb: those in `UnreadInputsTest`, `NeighbouringInputsTest` and `testing/prometheus/inputs.py`.
They are **looser** about sums than with the mend, and again require that an exporter which nobody has read costs nothing where the names show its kind. This replaces the verdicts above on those checks and on the assumption about jobs.
Two rows that the mend added to `NeighbouringInputsTest` went with it. The two tests that it added to `UnreadInputsTest` stay, and are expected to fail. The test of bug 4000 is unmarked.

## The judge knows the sides of a cut

The bench's judge took a cut region's servers to be silent for every client. With clients inside the cut it [found 8,342 offences](a-thousand-small-machines.md#a-rehearsal-with-threads-and-regions) in answers that were right.

| check | change |
| --- | --- |
| `lease`, `assumed` and the roll call, for a client outside | None. |
| The same, for a client inside | The silent servers are those of every other region. So it is looser about the region's own servers, and **stricter** about all the others, which such a client was allowed to count. |
| *Flagged*, *recovered*, *settled* and *dependent* | They are of the queries that have a member beyond the cut from their own client. |

A client's side comes from `network.json`, and not from the product. `JudgeTest` plants each offence on each side.

## Answers show an unread exporter

An agent no longer withholds its other inputs' values, so [the doubt is now in the answer](unread-inputs.md#agents-go-on-and-answers-show-the-doubt). Each check of it moved from the agent to the cluster.

| check | change |
| --- | --- |
| `NeighbouringInputsTest.aCopyUnderAnotherJobThatHasNeverAnsweredIsNotLeftOut`, and four rows of the test of jobs' names, which is renamed | They required that the agent gives no value, which loses pages. They now require the value, and that the profile lists the input. `UnreadInputsTest.whateverTheJobsAreCalledNoSumIsShortAndNoPageIsLost` has all those names, and requires at every beat and coordinator that the server is missing. It is **looser** in that the sum may be acted on, as `reported`. |
| `UnreadInputsTest.anUnreadInputOfAnotherJobOnAnotherServerCostsNothing`, `aCopyIsMissedOnceAnotherServerShowsWhatItsJobGives`, and `inputs.py` | They required a bounded sum because of a job's name, in a scene with the evidence of bug 3300. They now require an open sum that is usable and has the right `reported`. The first requires a bounded one once the job is read elsewhere. |
| `UnreadInputsTest`'s unread input | It is listed in the profile, as a daemon's is. |
| `ClientCommandsTest` | The row `without them` is called `reported`. |

## From bug 4042

| check | change |
| --- | --- |
| `LongRatesTest.rewritingARatioEndsNoPage` | It put the rewritten query itself, and was expected to fail. The mend is that `apply` does not put it, so the test moved to `ApplyRulesTest`. It requires that the paging query keeps its meaning. |

**Second reading: sound.** The old test could only pass if a put of another query kept the page, which nothing promises. The new one has a stub for a cluster, so it does not show that the page stays.
[A run on real processes](bugs/bug-4042-first-apply-ends-a-ratios-page.md) does.

## The bench's active relays

No check changed, but the bench's conditions did: [its active relays are now spread evenly](behind-is-not-broken.md#active-relays) over its processes. That makes large runs easier than they were, so compare versions with the same bench.
`ZoneListsTest.whileAWholeFleetEnrolsANewPeerIsToldEveryCountButFewNames` moved to `HandedOnListsTest` with the code, and asserts the same.

## All the servers at fault

The marked test of bug 3280 waited for a ranking, and then required 1,099 groups, so nothing could pass it. It now requires each of those servers by name. The row of `ServerRankingTest` that required a ranking of 100 for too many servers requires the list.

## From the audit's runs after threads, regions and windows

[The entry](audit-of-the-last-design.md) has the runs. The audit's changes have had [a second reader](#a-second-reading-of-the-recorder-the-late-agent-and-the-audit), and the simulation's have not.

| check of the audit | change |
| --- | --- |
| `no_quorum_no_bound`, `no_quorum_no_reply`, `no_quorum_is_said`, `no_quorum_is_not_blind` | They demanded that nothing is confirmed without the catalog and a coordinator. Witnesses now confirm a query whose zones have both their relays. The drill, and a new fault of the storm, also take one relay from two of the four zones. Every query that needs one of those is held to the old rule, and in the drill the others must be confirmed within 5 s. |
| `reads_are_linearizable`, `writes_survive` | They compared a query's `pending` too, which changes without a write, and which the Python client always gives. It is left out, and the new `nothing_stays_pending` forbids it in the last lists. A first form forbade it in any read after the acknowledgement. That is not promised: a coordinator showed it 0.09 s after a peer's reply, during a cut. |
| the start of a retirement or of maintenance | **Looser** for a write that was slow or pending. No answer could go by it before its `effective_us`. The API promises only that all do from then, and a pending write counts outside a cut sooner. An answer may now go by it from the first beat that is a second after it was sent, which for a prompt write is nearly always the same beat. The guarantees now say so. |
| `tolerant_alerts_are_decided` | **Looser.** An alert may wait for a missing server if it has fired, and the check knew of a firing only from an answer. Without the catalog such an alert pages but is answered as unknown, so an unknown answer whose `reported` is past the threshold now counts too. |
| the same, of a firing | **Looser.** It allowed one beat for a firing's row to be written. The manual says that a tolerant alert which starts without the catalog is answered as unknown. One that was not firing may now be so while the catalog is out of reach, and for ten beats more. |
| `lateness_hides_no_silence`, when regions part | It demanded that no client has a whole answer about the cut-off region. That region's own coordinators now give those, so their clients are left out for its own queries, and so is the Python client, which reaches both sides. `regions_answer_alone` demands those answers. |
| `the_missing_cost_their_own_range` | **Looser** for a dead server while a refused run claims its id. The product counts the two as one member with the range of either, on purpose, and the guarantees now say so. While both count, the answer lists their id once, and the checks now read it as two. That lets more answers be judged. |
| `a_restore_gives_all_back` | Backups now hold profiles, which change with the servers' series, so the second must only have one for the same servers. A gauge that has had no value since the restore must keep its marks of an unchecked range, as the guarantees say. |
| the refused restore | Peers now confirm a coordinator's reads, so the restore was sent and came back `uncertain`, and `refusals_change_nothing` had nothing to forge. The coordinator is now cut off from its peers too. |
| the hello with bad numbers, in `upheavals` | It was of version 5 and not encrypted, which relays no longer answer, so the drill did nothing and its check failed. It is now of version 13. |
| `bystanders_stay_bounded` | **Looser.** An answer between beats stood in for the beat's only if its instant was within 0.55 s. One of a later instant now does if it came before the last beat's answer expired, so that the client always held a bounded one. |
| `silences_are_flagged_soon`, `lateness_hides_no_silence` and the like | **Restored.** A bounded answer with `late` no longer passes for the flag of a silence. |
| `heard_zones_are_not_blamed` | New, for bug 1686. An answer of gauges may not blame a zone that its stream has shown to have reported for that instant. |
| the forgeries `write_lost` and `revision_reused` | They needed queries that only some parts have, and so were missed in the others. |

| check of the simulation | change |
| --- | --- |
| `TrueUnheardZones` | New, for bug 1686. An answer may not name as unheard a zone that a partial on the wire had brought to its coordinator. It passes over an unconfirmed answer, a firing, an answer of an evaluator's thread, 32 s after a jump of a coordinator's clock, and a cluster of one coordinator. Each of the first four failed true answers in some seeds. `anAnswerMayNotBlameAZoneThatWasHeard` is unmarked, and expects this invariant's words. |
| `WhoCounts` | **Restored.** An unheard zone no longer excuses a bounded group of a widened answer. No forgery shows it, since scripts have no model of the fleet. |
| `StrictAlerts` | **Restored.** The wait of a formula or of series may not leave out a failure that the agents can recall. `norMayTheWaitOfAFormula` forges one. No seeded trial has a `for` of over 6 s, so only scripts reach this. |
| `GaugesAsSeries.checkHeard` | **Restored.** A bounded answer must have heard a server with inputs though its record matches none of its runs. |
| `ClockDoubts` | **Restored** for a host that slept, which is excused for 30 s. One that was frozen is excused for the 17 minutes that the guarantees state, which is the rest of any trial. |
| `HardshipTest`, seed 2 of `TIES` | It had already been unmarked, and must pass. |

Three older changes had not been recorded. This reading is independent of them.

| test | verdict |
| --- | --- |
| the server's `MissingMembersTest` (ac5dd0645) | Sound. A restored server that was never heard has no assumed range, as the guarantees say. The test is about listing the missing, so it writes the marks that a hearing would have left. Its assertions are the same. |
| `ArrivalsTest` (7821b01d4) | Sound. It leaves out of the comparison of members only answers that lack the new servers and name their zone as unheard. The line before forbids a bounded one among those, and `TrueUnheardZones` now checks the name. |
| the server's `series/HistoryTest` (ad4c65589) | Accepted. The budget is the test's own, and not the product's. One serves both halves, so a smaller one is stricter for the plain pattern and looser for the costly one, and the test still shows that a meter tells them apart. |

## A ratio's group whose numerator has no series

The judge required every group that has a member. In [a run of 60,000 servers](a-thousand-small-machines.md#the-same-rehearsal-with-puts-and-relays-mended) a group's only server restarted its cache, and had no series with `code="503"` for 21 s.
The group was absent at the seven beats whose windows had no sample of it, as in PromQL, and the judge counted seven offences of `groups`.

A percentage's group may now be left out if none of its members that reported showed a series of the numerator within the window. That is taken from the workload's exporters. A series that is there and does not rise
still requires its group, and so does one that went within the window. Other kinds of query are judged as before. `SeriesJudgeTest` plants the offence beside each allowed case.

## A second reading of the checks of unread exporters, the console and ratios

| check | verdict |
| --- | --- |
| `NeighbouringInputsTest`, `UnreadInputsTest` and `inputs.py` (1d2f071c1) | Accepted. Every scene in which the agent had to give no value now requires, at every beat and coordinator, that the server is named. They are looser only as was recorded: a query with no tolerance may act on such a sum. The other choice lost pages. The scenes that required a bounded sum because of a job's name had required bug 3300. |
| `fleet.test.js` and `ServerRankingTest` (482d7a4c8) | Stricter. They require each server by name, exactly one alert for each, and none for an innocent server. The question is asked again only a limited number of times. |
| the judge's groups of a ratio (6ff49658e) | Sound. The workload's exporter, run again by itself, had no series with `code="503"` from step 117 to step 128. The group was absent at exactly the seven beats whose six steps had none, and those are all that the check excuses. |
| the assumption that an exporter is what its job is elsewhere | Accepted. The two runs cannot be told apart, so no design is both bounded in one and right in the other. It did not cover a metric that is only pushed, which was [bug 4320](bugs/bug-4320-a-pushed-metric-was-never-in-doubt.md). |

## A second reading of a planted bug, and of who must count in a new zone

| check | verdict |
| --- | --- |
| `A_NEW_COORDINATOR_ACKNOWLEDGES_AT_ONCE` (a3092f19f) | Sound. A coordinator now tests twice that the others know of it, and the patch takes away both tests. Its script and what it demands are unchanged. Run again, the script catches the loss of both, and passes with either one left, so the old patch would no longer plant a bug. `ForgottenCoordinatorTest` fails without the second test. This script no longer guards the first by itself, which now only makes a new coordinator wait before it writes. |
| `FleetModel.wasHeardInANewZone` (dffe75c51) | Stricter. It adds one more way for a run to be required in an answer, and excuses nothing. It reads the wire: a relay that was told that its zone has no owner, and the run's greeting. It does not apply to a zone that the answer names as unheard, and `TrueUnheardZones` cannot check that name for a zone that no roster has. |

## A late agent's first window

A starved run of the last release had one offence of `members`: a server was counted in a rate over 30 s only 28.5 s after its agent had started. The answer was right. The fleet had started 3 s late, and the bench hands a server of the first fleet
every step's reading with the time at which it was due. So that agent held over 30 s of samples, and the answer's missing servers were divided by their phases and not by their starts.

The judge now dates such a server's windows from its first step, if that is before its agent's start. It is **looser** only in the first window of a fleet that starts late. A server that joins is judged as before, and `LivingJudgeTest` has both.

## A second reading of the judge's cuts, the bench's relays and new zones

| change | verdict |
| --- | --- |
| the judge knows the sides of a cut (8309ae7ab) | Sound. A client's side comes from the workload. Each stream is held to the servers beyond the cut from it, so nothing changes outside, and the only answers newly allowed are of servers that the client's side could hear. |
| clients without a region (83458e06b) | Sound, and as strict as the last release. Such a host is spared by the cut, so it could reach a coordinator inside and be given a true answer that the judge refuses. That can fail a good run, and cannot pass a bad one. |
| the bench's active relays (9329fcc91) | Accepted as a change of conditions. No check is touched, and real relays do not share processes. Figures from processes of 20 relays or more are not comparable with earlier ones, and a cold start's second relays come 3 s later. |
| `FleetModel` and `CutRegionTest` (dffe75c51) | **Stricter.** A relay of a zone with no owner now counts as reachable, and the test only lost its mark. The model demands this only while every host is healthy, so it could not find [bug 4360](bugs/bug-4360-lists-lapsed-during-a-sleep.md). |

## A second reading of the recorder, the late agent and the audit

This reading compared each change with the manual, and ran nothing. **Four changes are looser than the manual's promise, and two came with a new sentence in the guarantees.** None lets a bounded interval miss the value of the servers that it counts.

| [the recorder's rule](check-of-version-13.md#what-changed-in-the-recorder) | verdict |
| --- | --- |
| `no_heard_server_is_left_out` | Sound. It demands what [the manual](../docs/membership.md#unheard-zones) says of an unheard zone, and only for a server that has never been counted. |
| `coordinators_agree_on_the_roster` | Accepted. An answer that differs must name the zone and not be bounded. Any restart or reload of the server from five beats before the fault opens the excuse, whether or not its labels changed. |
| the roster of a cut-off site | **Looser than the promise.** During a cut, any answer passes by either side's roster. So a coordinator inside could leave out a server that it lists itself, and the rules of truth would not notice. Each answer should go by its own side's. |
| `reported_of_partial_windows_leaves_out_the_missing` | Sound. The guarantees hold `lo` and `hi` to all the members, and `reported` to the others. The excused server's window is taken from the recorder's own samples. |
| how long a daemon's page stands | Sound. A read cannot begin after its first packet, and the limit is still the manual's: an interval and twice what the read took. |

| the judge's rule | verdict |
| --- | --- |
| a late agent's first window (3054e0551) | Sound. The bench does hand a server of the first fleet every reading that was due. The server must still be running at the instant, and one that joins is judged as before. |

| [the audit's check](#from-the-audits-runs-after-threads-regions-and-windows) | verdict |
| --- | --- |
| witnesses (df7735428, ae4a7e37e) | Sound. Only a query whose zones all kept both relays is excused, as the manual says, and the drill now demands that it is confirmed. |
| `pending` (a73dfdfb4) | Accepted. It changes without a write. Only the last lists are now held to it. |
| the start of a retirement or of maintenance (75368bed3) | **Looser than the promise.** The guarantees say that a change which an outage of the catalog overtakes counts only after it. The check allows it from a second after it was sent, in the outage too. The words "some may do so sooner" came in the same commit. They follow from what the API said of pending writes, but also cover slow ones. |
| `tolerant_alerts_are_decided` (a9322f052, 75daebb07) | **Both are looser than the promise,** which is only of a coordinator without the catalog. The first takes an unknown answer past the threshold for a firing at any time. The second excuses every coordinator when one alone is cut off, and for 18 s afterwards. They can hide an alert that is needlessly unknown, but not one that is wrong. |
| `the_missing_cost_their_own_range` (5ab2618d1) | Accepted, but **the promise was weakened with it:** the sentence on a claimant's range came in the same commit. Either run may be the real server, so a narrower interval could be false. |
| `bystanders_stay_bounded` (469402066) | Sound. The new limit of 1.2 s is just when the last beat's answer expires. |
| `a_restore_gives_all_back` (de9907f18) | Accepted. It does not compare what profiles hold, so a restore that emptied them would pass. |
| the refused restore (80136c625) | Accepted. A restore through a coordinator that has only lost the catalog is no longer tried. |
| the flag of a silence (10d0ac047), `heard_zones_are_not_blamed` (cba246d16, a2d2b370e) | Stricter. The second passes over queries of series, which the guarantee covers too. |
| the hello, and two forgeries (7c24750b3, 50b7dc581, dbf09bc73) | Sound. No demand changed. |
| eight cores for each part (ff288fe98) | A change of conditions, which makes limits of time easier to keep than on four. Several parts that are named with `--only` are not failed for a missed forgery, and the whole audit still is. |

**What followed.** The three looser changes to the audit did not stay.

- 75368bed3 was undone, with its sentence in the guarantees. What it excused is now [bug 4203](bugs/bug-4203-a-change-counts-early.md), and two parts fail for it again.
- `tolerant_alerts_are_decided` now excuses an answer only at a coordinator that lacks the catalog, or has within 18 s. The two records of `storm` that had needed an excuse pass it, with 35 and 105 answers checked. Nobody else has read that change.

The recorder is kept outside the project, and its looser rule for a cut-off site was still in force for the last check.

## A copy of the catalog at another address

`RollbackTest.whatWasReadFromACopyElsewhereDoesNotStopTheCatalog` demanded that a witness be ignored at other addresses, which is [bug 5457](bugs/bug-5454-witnesses-were-not-believed.md). The two cases give a coordinator the same inputs.
It is replaced by two tests: such a copy is refused until the loss is accepted, and another cluster's catalog stops nothing. Two planted bugs were reworded to fit the code that they patch.

**Second reading: sound.** The old test let a disk serve that lacked an acknowledged write. The new one demands that it delivers nothing until the loss is accepted, and then exactly what it has. The patches plant the same bugs.

## A test of the heap runs alone

`CheckedFileTest` failed once with 226 MB of growth, though it writes only 64 MB. It measures the whole heap, and a test that had begun beside it was starting a cluster in the same process. It now runs alone, with the same limit. Nobody else has read that change.

## A used-up join token makes missing members

`JoinServerTest` demanded that an expired token make no more missing members than its `--max-servers`. That demand was [bug 5409](bugs/bug-5409-beyond-max-servers.md), since a real server beyond the limit sends the same request as a thief.
The test keeps its workload and its assertion about the ids that get a place. It now also demands that the other 597 are told of as refused, and that none is once the token is revoked.

**Second reading: sound.** Its assertion stands, and the new one is exact. The price is that whoever holds an expired token can make more missing members than its limit until it is revoked, which widens answers and falsifies none.

## A rule of leases with a job is not clear

`leases-by-label.test` expected `leeway_source_up{job="node"} == 0` to be clear beside a dead server of that job, which is [bug 5558](bugs/bug-5558-a-dead-host-rule-with-a-job.md). It now expects `unknown`, and nothing else in the script changed.

`LoopSharesTest` modelled a pause as work that took 5 s. Tokens are now charged processor time, so its pause passes 5 s on the clock and uses none. Its assertions are the same.

**Second reading: sound.** `clear` beside a dead server was a wrong answer. A pause uses no processor time, and the new `longWorkIsChargedInFull` holds the case that the old model could not tell from one.

## Rates allow for 500 ppm

`ReportedSeriesTest` demands the exact width of a healthy rate and slope, and `series.test` that a ratio of rates be within 0.003 of 5. Those widths were of 200 ppm, which was [bug 5361](bugs/bug-5353-slips-that-hid-in-a-doubt.md).
The first two now demand the exact widths of 500 ppm, and the third 0.006, where the answer is within 0.0051.

**Second reading: sound, as a stated cost.** The widths are still exact, and follow from the drift. The ratio's limit grew by less than the drift did, and it must still hold 5.

## Open ranges while a coordinator's disk is awaited

`OwnRanges` forbade the open end that [bug 5356](bugs/bug-5356-a-range-before-all-disks.md) needs. It now allows one for a server that a restarted coordinator has never counted, at instants before that has been told of every listed coordinator's start (`AwaitedDisks`).

**Second reading: needed, but looser than the promise.** `AwaitedDisks` ends the excuse by the product's own frames, so peers that never sent them would excuse the open end for good. Nor does it end when a peer vouches for the zone.
It can hide only width, of a server that this run of a coordinator has never counted. `UncheckedRangeTest` demands that the wait ends.

## The time before a new beginning is a hole

`KeeperTest` demanded that the time between earlier steps and a new beginning be a gap, which is [bug 5113](bugs/bug-5113-a-rolled-back-rule.md). It keeps its workload, and now demands exactly as many holes, and no gap.
`StepTest` also demands that the hull of two contradicting copies be marked, and stay as wide. The planted bug of a keeper that asks for nothing follows the line that it patches.

**Second reading: sound.** The count is still exact, and the values must still be the truth. A restore's outage is held to be a gap by a new test beside it. The patch still makes a keeper ask for nothing.

## A page that nobody knows is not ended for that

Three tests demanded [ends that were bugs](bugs/bug-5001-senders-ended-pages-that-they-did-not-know.md). Two in `MirrorTest` had a stray end under a tolerance. It must now stay there, and end when its group is clear over all members.
One in `AlertmanagerTest` had the stray of an alert that never existed end. Its alert is now put and deleted, and the stray of one that never existed must stay.

The marked test of bug 4141 never told its sender that a region was out of reach, which no sender could know from its other inputs. It now does, and its assertion is the same.

**Second reading: sound.** The old ends could close a page whose server was missing, and each replacement checks both the end and its absence.
The test of bug 4141 sets by hand what the sender knows, and no test showed that a real cut tells it so. `FiringsOfARegionTest` now does. One blind end after 45 s remains, as the manual says.

## Backups of format 4, and a prune of a paging alert

- The audit's `refused_attacks_change_nothing` and `a_restore_gives_all_back` compare each page's list of the excused through its new place in the backup. They pass over the backup's own time, and the first also over `steps`, which follows the queries that it never compared.
- `RandomBackupsTest` demanded that no query exist before any command of a restore. A last command now follows the queries, and the test demands them there and nowhere earlier.
- `ApplyCommandTest` demanded that a paging alert be pruned with only a warning, which is [bug 5464](bugs/bug-5464-a-prune-ends-a-page.md). It now demands a refusal, and the same warning under `--force`.

## A stored catalog has no witness

`StoredDataTest` restarts everything on a stored catalog whose relays are gone. A coordinator now waits for a witness then, so the test first makes the documented file `skip-witnesses`. It also starts all the listed coordinators, since one at a new address can no longer write alone. Its assertions are the same.
**Second reading: sound.** The lists of the excused are still compared in full. `steps` is new, so no attack was ever held to it. The other two are stricter.

**Second reading: sound.** Both are steps that the manual gives an operator, and all the stored data must still open.

## A second reading of the other tests that changed with version 14

| test | verdict |
| --- | --- |
| `CutRegionTest.alertsOnWindowsPageInsideThoughTheQueriesAreShared` | Stricter. It has each coordinator inside in turn. |
| `BackupTest` | Sound. It passes over only the time at which each backup was taken. |
| the planted bug of a value that was heard above its limit | Sound. The same patch follows its line to another class. |
| `AccessTest` | Sound. The new `POST /v1/backup/steps` must be refused to all but an administrator. |
| the rest | They follow new signatures, and demand the same. |

## Amendments, pauses, outages and the bench's writes

| check | change |
| --- | --- |
| the script of bug 404 | **Restored,** word for word, as `alerts-for-lost-reports.test`. The scene of bug 3240 had overwritten it. |
| the judge's `durability` | **Looser,** to end a false alarm. A put may keep the revision in force if it has that revision's text, as it does when the put between them was lost. Any other text must still raise it. |
| the bench's writes | **Restored.** A refused put is repeated, so a cluster could refuse it until the run's last second. After the warm-up, a write now fails the run if it takes 30 s longer than the longest fault. No large run has been held to that yet. |
| `TrueAmendments` | **Restored.** A goodbye or a new record must be that of the run that last turned ready, or of one that may have succeeded it. That needs the holder to have ended, left, or gone unheard for a lease at an active relay. |
| `TrueAlerts`, `TrueFormulas` | **Restored.** A beat at which some member has no sample pauses a wait only if the condition holds with such members as they lately were. The old form passed the firing of bug 3240, which `ForgedAnswersTest` now forges. |
| `Recovery` | **Restored.** While the catalog is cut, a tolerant alert may be unknown only if its condition has not held since before the cut. Its first form failed seed 25 with churn, because it took a count of none to hold, against the manual. |
| `DistantRegionTest` | New. It demands the plain 5 s of a region that is 12 ms from seven other coordinators. |
| the planted bug of a lost profile | **Restored,** with a script. It had been swapped for another because the seeds missed it. |

These are still looser than the promise:

- The waits of series and of dead hosts may leave out any beat within 10 s of a server's start or failed read.
- No invariant judges the state of an alert on too few gauges, such as `count(load > 50) < 2`. `TrueValue` does not model a count whose zero is hidden, and a forged firing of one passes. Only a script's own expectations hold it.
- No seeded trial has a `for` of over 6 s, so only scripts reach a wait that leaves out unseen beats.
- `UsableRegion` allows 1.65 s for each coordinator beyond two, since a trial's regions have no distances.
- Only scripts catch two planted bugs that the seeds once did: of a ranked key's ceiling, and of a copy that agrees too soon.

**Second reading: sound.** The judge still demands a higher revision of any other text, and never allows a lower one. Each change to an invariant only adds a condition to an excuse.
The exception for a count of none is the manual's rule.

## Two checks of the console that expected a bug

- The History page's test expected "None in this span" for an hour before the cluster existed, which is bug 5604. It now expects a row of no record for those 60 minutes.
- The summary's test gave the page a status that was `ready` and whose coordinator was unhealthy, and expected "not serving", which is bug 5607. It now expects that of a status that is not ready, and "the catalog is out of reach" of one that is.

**Second reading: sound.** An empty list for a time with no record claimed that nothing had happened. The summary's old expectation stands for a coordinator that is not ready, and the other case is added.

## The relay's heap in the bench's options

`JvmOptionsTest` expects a process of many relays to start with its whole heap. That is now the service's 1 GB, where it was 256 MB.

**Second reading: sound.** The check stays exact, and the heap is that of the service.

## Longer rates are narrower

Two tests in `ReportedSeriesTest` demanded that a healthy rate and slope over 80 s have the exact width of 500 ppm, which was [bug 6701](bugs/bug-6701-a-share-of-good-requests-is-never-clear.md).
They now demand the narrower widths that round trips prove, to two decimals, since those depend on when the round trips were. Their checks that each report holds the truth are as they were.

**Second reading: sound.** Both ends are still pinned from both sides, so a rate that is too narrow fails as one that is too wide does. A new test holds the truth while a slew begins and ends.

## Intervals beside an unheard zone

[Bug 5352](bugs/bug-5352-clear-beside-a-silent-zone.md#the-interval) opens the end that new servers could move. These checks demanded a finite end there, which was the bug.

| check | before | now |
| --- | --- | --- |
| the audit's `the_missing_cost_their_own_range` | A sum exceeds `reported` by just the ranges of its missing. | The same, unless it names an unheard zone that it selects. If it misses members there, its upper end must be open and its lower end kept. If not, it may be open. `heard_zones_are_not_blamed` holds it to the zones that it names. |
| `SeriesOfAGaugeTest.aSilentZoneOfGaugesCostsOnlyTheirRanges` | 150 to 250 | 150 to infinity, under a new name |
| `UncheckedRangeTest` and `OutlierTest` | They read the answer's upper end. | Beside an unheard zone they read the most that is assumed of any missing member. One test needed that, and those that expect an open end would otherwise pass whatever was assumed. |

`OwnRanges` is unchanged, since it tests what is assumed of each member. `WhoCounts` still excuses `members` for an unheard zone, and no invariant yet demands the open end: `LateListTest` does.

**Second reading: sound, with one check tightened.** `SeriesOfAGaugeTest` is still exact. Reading what is assumed keeps the other two tests able to fail.
The audit's check let a sum with no member in the unheard zone be open at either end, which is now **tightened** to both ends, as the manual says. It still cannot tell a late zone from one that is known to have no relay.
It was run on the first six minutes of `drills`, seed 1, and found no breach in 2,534 sums, of which about 200 were beside an unheard zone. That run shared four cores with other tests, and its last drill timed out, so it is no pass of the part.

## Who tells of a window's missing server

The test of [bug 6252](bugs/bug-6252-a-window-overlooks-a-living-server.md), which had never passed, demanded that the alert's own answer be unknown or name the server. The bug was the lack of `LeewayAlertUnknown`, which the simulation does not send.
`WindowPagesTest.anAlertThatIsClearWithoutALivingServerSaysSo` now demands that the alert stay clear, as a plain one does, and that the sender be given the server's name. `OwnAlertsTest.aClearWindowThatLongLacksOneLivingServerIsAnAlert` demands the page.

**Second reading: sound, with a gap.** The old test never passed, and each half is now exact. But `OwnAlertsTest` makes its snapshot by hand, so no test covers the lines of `AlertSnapshot.take` that join the halves.

## A restore that begins and finishes

`PagesWithoutRowsTest.aRestoredPageWaitsForAServerThatWasLastHeardAtFault`, which had never passed, wrote a restore's pages without its beginning and its end. It now writes those too, as `leeway restore` does, since [the mend](bugs/bug-6200-a-restored-page-keeps-old-excuses.md) goes by them.
It demands the same, and also that the page end once the server is well.

**Second reading: stricter.** It writes what the real command does, and an assumption that could have skipped it is now an assertion.

## The mark of a disk that fails

A test in `StepFilesTest` demanded that a failing disk have no mark, which was [bug 6067](bugs/bug-6067-a-full-disk-makes-an-upgrade-a-loss.md). It now demands the exact mark, which is after the step that was not stored, so the disk still vouches for none of those.

**Second reading: sound.** The mark is demanded exactly, and the checks after the restart are as they were.

## The other checks that changed with version 15

A second reader went through every line that the tests, the audit and the simulation lost since 3247eeff8.

| check | change | verdict |
| --- | --- | --- |
| `ShortcutsTest` | Packed ceilings are floats, so a sum's upper end may be under 0.0001 too high, and never too low. | Sound for packed rows. But rows that are not packed had lost their exact comparison, which is **restored** beside it. |
| `StoredDataTest` | The catalog of 3247eeff8 is opened with the wait for witnesses waived. | Sound. Its relays are gone, so that wait is right, and its code has not changed. `WitnessesTest` covers it, and the data is compared as before. |
| `ShedLevelTest` | The test of bug 3961 lost its mark. | Sound. It passes unchanged, and a new one for a long burst is expected to fail. |
| `PlantedBugsTest` | Six plants moved with their lines. | Sound by reading. Each makes the same mistake, and the same invariants must catch it. |
| `PendingWritesTest`, `WithdrawnReportTest` | The tests of bugs 6600 and 4240 lost their marks. | Stricter. One had a branch that checked nothing, and the other passed with no answers. |
| `DatagramTest` | The exact bytes have version 15. | Sound. The bytes of version 11 must still be read. |
