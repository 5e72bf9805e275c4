# Auditing series, alerts, restarts and hostile credentials

## The problem

Since d465f464 the documents promise true answers about series and formulas, alerts that Alertmanager neither loses nor keeps, restarts that are
safe when the status says so, shared queries above five coordinators, and join tokens. [The audit](../docs/audit.md) checked none of that, and
tried no valid credential beyond three refused requests.

## Choices

- **Two more clusters,** and not more faults in the old ones. Series need seven coordinators and watchers that take only some queries. An attack
  must be the only thing wrong, so that any answer that it widens is its doing.
- **Four cores for a cluster.** Each used 3.5 to 4, so a run takes only as many at once as it has cores for.
- **Thieves use the real agent,** so the audit needs no copy of the wire format. Forged frames are left to the unit tests and the fuzzers.

## Runs

[The history of runs](audit-earlier-runs.md) lists every one. Seeds 41 to 45 had two clusters at a time on eight cores that they shared with builds.
In seeds 44 and 45 those cores were 3% idle at the median, and the load of the 32-core machine reached 115.

Seeds 46 and 47 ran together, on 16 cores each, and six JVMs of another test ran beside them for five minutes. The load reached 190. Seed 48 came after three more changes, and had
its 16 cores to itself. They were still only 5 to 10% idle for four minutes, so **much of the crowding is the audit's own,** and four cores for a cluster are too few.
Meanwhile the attacks of seed 47 ran again on the other 16, which were about 60 to 90% idle. One near coordinator was asked for stack dumps during its last start.

## Findings

1. **One query from a `write` token hung every coordinator** (seed 43). `sum(load)` times thirty numbers was accepted and stored, and then
   `Arithmetic.labels` took time exponential in its depth. Nothing was answered or written, so it could not be deleted. Fixed by 8203dfd8.
2. **A page named innocent servers** (seed 43). After a zone's relays restarted, an alert of a temperature over 97 named servers at -12 and 29
   for 1.5 s, since their intervals were wide. Fixed by 42964b4a.
3. **An owner that was cut off from one zone took another** 6 s later, by a planned move (seed 44). No answer suffered. Only evictions passed over such an owner. Fixed by 68ae2eac.
4. **Two running servers were `source_silent` at the beat at which their maintenance ended** (seed 45, lossy), which widened 76 queries for that beat at every
   coordinator. The intervals were true. Hostile queries were being put at the time, and the reports were probably late. Polls had renewed every lease
   but those two. [They now renew those too](planned-absence.md#a-server-was-missing-at-the-beat-at-which-its-window-ended).
5. **Far coordinators recover late from a restart of everything** (seed 47, lossy, on idle cores). **Not fixed.** A near one was bounded 10.4 s after the restart, and the two
   that are 300 ms away after 19.3 s, against 18. They were connected to two members at 7.7 s, but had a current catalog only at about 17.5 s. By reading, and not by experiment: `LogReader`
   fetches 64 entries in a round trip. Stack dumps show that a starting coordinator also prices its queries (`Pricing.use`). That stage took 2 s on idle cores, and 6 to 8 s on crowded ones.
6. **A far coordinator doubts the catalog with no fault under way** (the same run). **Not fixed.** It stood down for 0.11 s, and three answers were `catalog_unconfirmed`, each followed by a
   bounded one within 30 ms. The whole run of seed 47 had four such answers. Its confirmations cross a link that loses 1% of packets, which is the likely cause, but was not shown.

## Missed time limits

None was excused or changed. We first put them all down to crowding, but findings 5 and 6 remain without it. `library_withdraws_in_time` and `doubt_recovers` had no breach in the
one cluster that ran on idle cores, which had lossy links. No cluster with near links has run on idle cores since these checks began to fail.

| check | seed | by how much | evidence |
| --- | --- | --- | --- |
| `no_alert_is_lost` | 43 | one alert with a `for`, 0.6 s late | Seven coordinators took 12 of the 18 s to start. |
| `everything_recovers` | 45 | 822 watches, up to about 3 s late | Seven processes took 12 of the 18 s to start, with no core idle. |
| `library_withdraws_in_time` | 44, 45 | 1 and 229 answers, up to 0.3 s beyond the allowance | Nearly all came in three bursts. |
| `doubt_recovers` | 44, 45 | 2 and 5 agents, 12.1 to 13.4 ms against 12 | Doubt includes round trips, which wait for a core. |
| `bystanders_stay_bounded` | 45 | five single answers, apart from finding 4 | Three came while ten thieves' processes ran. |
| `everything_recovers` | 46, 47, 48 | 786, 696 and 735 watches, about 1 to 3 s late | All after the attacks' restart of everything. A near coordinator took 13 to 16 of the 18 s to start, against 8 on idle cores. |
| `library_withdraws_in_time` | 46, 47, 48 | 440, 149 and 99 answers, up to 0.32 s beyond the allowance | Most came in a few bursts. In seed 46 the cores were under 7% idle at each. |
| `doubt_recovers` | 46, 48 | 5 and 16 agents, up to 14.4 ms against 12 | All in the attacks, after the late recovery had left few answers to measure by. |
| `bystanders_stay_bounded` | 46, 47 | one and five single answers | Four are finding 6. Two named running servers as silent while hostile queries were being put, and were bounded within 0.25 s. |

## Checks that were themselves wrong

- The Python client gives empty labels where the API leaves them out, and two checks took that for a lost write (seed 42).
- The checks of maintenance assumed one window at a time (seed 42).
- `reported` takes each aggregate over the members that reported it, and the check of two new formulas took both over the same members (seed 43).
- A put of an undeclared metric was expected to be refused, but is now a query of series (seed 44).
- The drill that overloads a coordinator had 60 s to send 20,000 requests, and in seed 45 sent 19,033. It now fails if 40,000 draw no refusal.
- The audit gave up when faults delayed the reply to a window's start until the window had ended (seed 45).
