# The cold start

The target: 60,000 sources and 5,000 queries are fully bounded within 15 s. It took 30 to 35 s, and [now takes under 10](#in-the-end) on a quiet machine.
On a busy one it was still missed: six runs of the change that became e88bcb8, before it was rebased, took 14.0, 14.6, 16.3, 16.7, 17.8 and 18.3 s, so the median is 16.5 s. None had an offence.

## What is measured

`leeway bench --cold-start --workload W`, with security on, where W is the first 24 s of a kestrel workload (seeds 71 and 72). The clock
starts when the catalog, coordinators, relays and clients are launched together. It stops when every query is bounded at its client at
the same moment. The agents are already running, as a fleet's would be: their processes take 6 s to start here, and the old figure
included that. All sixteen JVMs share 32 cores, and fill them. Other work took between none and 13 cores in these runs.

| seconds, in those six runs | catalog up | coordinators healthy | fleet enrolled | queries acknowledged | all bounded |
| --- | --- | --- | --- | --- | --- |
| least | 2.0 | 3.5 | 9.3 | 12.4 | 14.0 |
| most | 2.9 | 5.8 | 13.9 | 16.5 | 18.3 |

**A restart of everything** but the fleet and the clients, with a full catalog on disk, was all bounded after 11.9 s. That is one run,
a commit earlier, with a temporary change to the bench that killed and relaunched every process.

## The steps

Runs of one version differ by 4 s or more, so no single row proves much. The first two include the start of the fleet.

| change | enrolled | acknowledged | all bounded |
| --- | --- | --- | --- |
| The bench launches everything at once, with no fixed lead. | 20.8, 16.2 | 30.8, 24.2 | not by 29, 25.5 |
| Clients connect during enrolment, and do not wait 3 s after it. Each JVM has two compiling threads. | 12.7 | 18.4 | 19.5 |
| The fleet is already running. Each client writes for itself, and starts once the enrolments are saved. The command line describes only the command that is run. | 10.0, 10.1 | 13.6, 15.2 | 19.2, 18.3 |
| A query's members are found when it is put. With no queries, coordinators join at once and wait longer for a silent one. (Two more runs, with the machine much busier, were not bounded by 24 s.) | 16.0, 20.5, 9.0 | 22.9, 28.2, 11.7 | 12.3 in the third |
| The catalog [no longer saves a snapshot at each write](catalog-stalls.md). | 9.8 | 15.2 | 19.6 |
| The same with the JVM's own dozen compiling threads. | 15.4, 16.3 | 20.5, 22.2 | not by 24 |
| A beat is cheaper, and a coordinator that is running late waits longer for a silent one. | 10.1 to 12.5 | 13.6 to 15.4 | 15.1 to 18.9 in five runs |
| It notices its own lateness in more cases. | 9.4 to 10.1 | 12.3 to 13.2 | 13.3, 13.7, 14.9, 15.6 |
| Coordinators also wait longer for 4 s after the first query. | 9.3 to 13.9 | 12.4 to 16.5 | 14.0 to 18.3 |

The last change acts only after enrolment. From there to the end took 3.8 to 5.8 s before it, and 4.5 to 8.4 s with it. We kept it
because the runs with an eviction at the first queries fell from three of three to one of six, and not for its times.

## What is slow

Code that is not yet compiled, on cores that are full. Compiling was some 40% of all processor time, and a coordinator's one thread
got under half a core. A coordinator that then paused for 0.7 s was evicted, and moving its zones spoilt two or three beats.

Enrolment now takes most of the time, and varies most. The bench's relays need 5 to 6 s to start. Then come 554 handshakes, most
repeated after a redirect, and 120,000 challenges, and an agent that has been waiting says hello only every 1 to 1.5 s. A request to enrol that is dropped waits a beat. We have not found why one run took 13.9 s. 

**The cost of waiting longer.** A coordinator that has been 0.2 s late in the last 2 s waits up to 2 s more before it evicts one that is
silent but still connected. So on a strained cluster a paused coordinator is replaced later. A killed one is not.

## In the end

A relay now notes who says hello before it has a roster, and asks them to report as soon as it is active. With that, and for the first time with the machine to
itself, three runs at d276c20 took 9.2, 9.3 and 9.7 s, and the fleet was enrolled by 6.4 to 7.0 s. One run just before that change, with some
other work on the machine, took 14.6 s. We did not measure the change and the quiet apart.

## Wrong guesses

- That appends needed batching. They were batched already. Puts were slow because 64 at a time waited on busy threads.
- That slow appends, being sent again, were swelling the log. Each source was in it 1.02 to 1.07 times.
- That putting the queries during enrolment would hide their time. Both slowed down, and the whole took 20.2 s against 19.5.
- That doing without the optimising compiler would help. Enrolment took 10.6 s, but the beats were then too slow: 21.5 s.
- That new agents should say hello less often. We saw no gain, and took it out.

## Claims that waited for their repeat

Once enrolment had been limited to 1,000 runs in flight at each coordinator, a cold start took 27 s, and 10 s of that lay between healthy coordinators and an enrolled fleet. Claims beyond the limit were dropped, and a relay repeats its claims twice a beat.
Relays that start together repeat together, so four coordinators enrolled 4,000 servers in each 0.9 s, however idle they were. Claims now wait for their turn, one batch for each zone, and the log still has only 1,000 at a time.
In `ColdStartTest`, where computing is free, three coordinators enrol all of 12,000 servers in 0.9 s, against 3,000 before.

## It is still missed

One run at full size since then, with other work on the machine, took **32.8 s**. The coordinators were serving after 5 s, and then stood down and adopted each other's zones until the fleet was enrolled, at 21.9 s. The puts took 10 s more.
A profile of another start has no one cause: compiling is 40% of the coordinators' time, TLS about 15% and loading classes 6%.

| start of one small cluster, in seconds of a processor (one run each) | catalog | coordinator |
| --- | --- | --- |
| as shipped | 2.6 | 4.3 |
| without the optimising compiler | 1.7 | 2.7 |
| with an archive of its classes (`-XX:SharedArchiveFile`) | 1.4 | 2.2 |

The archive is not built in. Java 17 writes one only at the end of a run, and it must be made again for each JDK and each release. It would help with bugs 601 and 1141 too.

Another run, at `8edc876b` on 24 cores (seed 44009), took **41.8 s**. The first coordinator to serve was given every zone, and the others needed 4 to 13 s more to join it. There were 174 adoptions and an eviction before the fleet was enrolled, at 32.2 s. Nothing was changed for it.
