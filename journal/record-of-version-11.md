# A record of version 11, checked against the promises

An independent test recorded what clients sent and got at `f11e97ad`, while processes were killed, paused and cut off. Each run had four shared cores.
**No run lost a write or had a wrong bounded interval.**

| seed | options | forgeries noticed | breaches |
| --- | --- | --- | --- |
| 81001 | | 122 of 123 | One, the checker's. |
| 81002 | `--jitter 20` | 109 of 110 | Two, the checker's. Four pages began up to 0.3 s late in an overloaded start. Two answers counted a missing member as `partial`. |
| 81002 | the same, for 50 s and alone | 107 of 110 | Five of bug 1620. One such `partial`. ZooKeeper logged an exception as a member resumed, with no effect seen. |
| 81003 | `--many-keys` | 98 of 99 | One of 1620, and one of 976. |
| 81004 | `--sparse` | 74 of 75 | None. |
| 81005 | six coordinators, a cold start | 98 of 102 | Clients withdrew 993 answers up to 0.9 s late, before any fault. The command line, which had 837, waited about as long for a core. That was not measured for Java's. |
| 81006 | swapped disks, enrolments, relabelling | 107 of 111 | Three of 1620, one of 1523, and one of the checker's. `leeway_source_up == 0` fired at one beat for a healthy server whose relays had both just restarted, which 15 more restarts did not repeat. |

The forgeries that went unnoticed were of seven kinds, and were not traced. So those checks prove less.

Short scripts tried about 40 promises that no record covers, and found [bug 2301](bugs/README.md). The agent took 1.17% of a shared core in one run, against the 0.8% that is published.
Nothing checked the promises of traffic and age at full size, and about 20 promises were checked only in part.

## Leads that were not followed

- If the only server with a metric is over a limit, the answer's reason is `no_series`, and not `over_limit`. It does count the server as missing.
- 100 s after a step of every server's value, a quiet zone had a wider share of a bound than one that was 40 times as noisy. That costs only traffic.
- Two lines of a page that have run together spoil only the first one's metric, so a sum of the second is bounded without that series.
