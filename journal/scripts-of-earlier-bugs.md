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
| agent/a3 | `PrometheusInputTest`, `PageTest`, `NginxInputTest.aClientsRequestForTheStatusPagesPathCounts` |
| agent/a7 | `HostInputTest.aSecondUplinkMakesTrafficUnknownUntilTheInterfacesAreNamed` |
| alerts/SkippedBeats | four cases of `AlertHistoryTest` |
| alerts/ranking_overwrites_a_query | `WriteOrderTest.aRankingNeverReplacesAUsersQuery` |
| catalog/c2 and c11 | `BadDisksTest` |
| membership/m1 | `DiscoveryFilesTest`, `LateWritesTest.aLoadThatIsCutOffBeforeItsLabelsMustBeForced` |
| membership/m7 | `RollCallTest.aReaderThatIsCutOffGivesUpOnceAnotherHasReadOnAfterALoss` |
| security/relay_reads_answers | `RelayLearnsTest`. [The threat model](../SECURITY.md) admits what it shows. |

## What running them found

One script that did not finish showed a real fault: a coordinator that was starting gave a 503 with no body. It was easy to take for one more script that had aged.
