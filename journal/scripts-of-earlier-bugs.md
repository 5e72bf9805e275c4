# The scripts of earlier bugs, and what stands in for those that no longer run

The bugs of two earlier releases came with scripts, which are kept outside this repository and drive real processes.
A script that does not finish proves nothing, and the redesigns stopped some on purpose. So each such script needs a test of the project.

## Scripts that a deliberate change stops

| script | why it stops | with that step changed in a copy | the project's test |
| --- | --- | --- | --- |
| admitted/k13 | Its write names no sequence, and gets a 428. | clean | `WriteOrderTest.aTryCannotUndoALaterWriteOnceItsKeyAndItsSubjectAreForgotten` |
| answers/p6 | the same | clean | `RosterScheduleTest.aReschedulingThatComesLateLeavesThePastAlone` |
| catalog/c3 | The same. It takes the 428 for an acknowledgement, and so prints its symptom. | clean | `LateWritesTest.aLateTryOfALoadCannotUndoALaterLoad` |
| agent/a11 | It waits for a rate of OTLP's deltas, which are refused. | clean | `StatsdSeriesTest`, `OutageTest`, `OtlpRefusalsTest` |
| security/others_change_meaning | It writes an old version's messages by hand. | not tried | `OwnRecordTest` |
| security/relay_poisons_catalog | the same | not tried | `RosterRequestFloodTest` |
| security/relay_stalls_coordinators | the same | not tried | `ZoneMovesTest` |
| security/relay_breaks_peer_links | It patches code that is gone. | not tried | `PartialSizeTest` |

## Scripts that had already been set aside

| script | the project's test |
| --- | --- |
| admitted/k5 | `DaemonTest.aReloadKeepsTheWindowsOfTheInputsThatItDoesNotChange` |
| admitted/k8 | `UncountedServersTest` |
| admitted/k9 | `UpIT`, which was missing, and `DocumentsTest` |
| admitted/k12 | `PrometheusInputTest.aSampleThatWasStampedLongAgoIsNotCurrent`, `labels-of-other-servers.test`, `PromqlFuzzTest` |
| agent/a1 and a10 | `OtlpSendersTest`, `OtlpTest`, `OtlpRefusalsTest` |
| agent/a3 | `PrometheusInputTest`, `HttpPageTest`, `NginxInputTest.aClientsRequestForTheStatusPagesPathCounts` |
| agent/a7 | `HostInputTest.aSecondUplinkMakesTrafficUnknownUntilTheInterfacesAreNamed` |
| alerts/SkippedBeats | four cases of `AlertHistoryTest` |
| alerts/ranking_overwrites_a_query | `WriteOrderTest.aRankingNeverReplacesAUsersQuery` |
| catalog/c2 and c11 | `BadDisksTest` |
| membership/m1 | `DiscoveryFilesTest`, `LateWritesTest.aLoadThatIsCutOffBeforeItsLabelsMustBeForced` |
| membership/m7 | `RollCallTest.aReaderThatIsCutOffGivesUpOnceAnotherHasReadOnAfterALoss` |
| security/relay_reads_answers | `RelayLearnsTest`. [The threat model](../SECURITY.md) admits what it shows. |

## What running them found

One script that did not finish showed a real fault: a coordinator that was starting gave a 503 with no body. It was easy to take for one more script that had aged.

## The runs

Both runs had up to nine scripts on four cores, which is far more than they are meant for.

| the 125 cases outside living/ | clean | stopped by a deliberate change | others |
| --- | --- | --- | --- |
| partly at 0b04e5af, and partly at 68eed5a0 | 114 | 8 | membership/m3 showed its symptom. The empty 503 stopped security/one_key_halts_relay. outside/12 lacked Node's SDK, and was clean with it. |
| at f2a79950 | 114 | 8 | membership/m3 showed its symptom. Both cases of catalog/c8 were ended by mistake in their last step, so only the first run shows them clean. |

**membership/m3 failed in both runs,** with two and four bounded answers just after its first clone was launched. It allows the clone 10 s to start, and does not check that it has.
The likely cause is a slow start, but neither failing run recorded that. A copy that did record it saw starts of up to 6.1 s, and a widened answer within 1.9 s of each of four.
With fewer neighbours, the script was clean at f2a79950.

Of the eight scripts in living/, which want six idle cores each, six were clean at f2a79950. autoscale and for_starves **had no fleet after 150 s** on the crowded cores, and their processes' logs were not kept.
Both were clean with four cores between them. At five joins and leaves a second, autoscale's tolerant sum of gauges was 100% usable at 68eed5a0, but its tolerant rates only 10.5%.

living/stalls only prints figures. At e156716a it found no wrong interval among 9,146.

| what stalls every 3 to 7 s | usable, with stalls of 0.3 s | 1 s | 3 s |
| --- | --- | --- | --- |
| one coordinator, or each | 100% | 100% | 100% |
| both relays of a zone | 100% | **88.6%** | 70.5% |
| each member of the catalog | 100% | **98.1%** | 81.1% |

The aim at 1 s was 99%. admitted/k8, run by hand, shows only [the stated assumption](../docs/guarantees.md#what-no-design-can-see).
