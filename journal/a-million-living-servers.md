# A million servers that come and go

## The question

Does the present design keep 50,000 queries usable over 1,000,000 servers of gauges, of which 1% are replaced and 1% relabelled each minute, on at most 16 coordinators, one of which is killed?

One machine cannot answer that. A million agents report within a third of a second of each beat, which takes about 150 cores at the bench's 44 µs a report, and they need 25 GB.
The [last million](separate-machines.md) was of a far older design, with 5,000 queries and a fleet that never changed.

| | needed | aim |
| --- | --- | --- |
| offences | 0 | 0 |
| usable away from the fault | 99.5% | 99.9% |
| settled after the fault | 4 s | |
| age, p99 | 0.8 s | |
| counting each report | under 6% | 3% |
| coordinators | 16 | 8 |

## The next question

Does the slowest of 1,000 small machines spoil fleet-wide answers? Their own clocks, stalls and losses cannot be had on fewer. That run is of 60,000 servers with `--series --living --planet`, at an MTU of 1,500.
It needs a rehearsal on a few machines first, since one machine has no firewall between its regions and cannot be lost.
