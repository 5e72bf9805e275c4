# Windows outlast maintenance and new labels

**Problem (1451).** A bad deploy paged after 304 s, where Prometheus paged after 84. A server in maintenance is in no subject, so its relay dropped its expressions, and its windows began to fill only when it counted again.
A change of labels replaced the whole agent, with the same result.

## Maintenance

| option | why not |
| --- | --- |
| The relay drops nothing from a server in maintenance. | A deploy restarts the agent, and the new one would be ordered nothing. |
| The relay remembers what each server was asked. | A failover forgets it, and a query that is put meanwhile is not known. |
| Such servers stay in their subjects, and are not counted. | A group that is all in maintenance has no term, and every count of members would have to know of them. |
| **A plan lists *warmups*: expressions that some sources are to evaluate, and that nobody reads.** | |

They were argued, not measured. A warmup is no evidence, so a wrong one can cost only time. Only expressions with a window or an offset are warmed, and they get only the room that is left.

**A wrong guess.** A warmup first ended with its server's maintenance. But a group that comes back gets its subjects only as it counts, so the expression was dropped and ordered again, which cost one beat. It now lasts two sweeps longer.

## Labels

Only the leaves of an agent's graph have history. `SeriesStore.relabel` gives their series the new labels in place, and makes every other node anew. A window still starts again where its series may now be others:
if its selector tests a label that changes, or if a series has `exported_` before the name of a label that the server gains or loses.

**What it costs.** A relabelled server may keep the window of one term of a ratio, and have to fill the other. Until it has, the answer has no `reported`, since that must be over one set of servers.
It used to be missing from both, which a tolerance could overlook. In one replay of 2,400 living servers with faults, about 350 of 4,500 answers with two terms were lost in this way.
This is open. A tally cannot give back one member, so a mend needs plans that tell the relay which subjects belong together.

`MaintenanceWindowsTest`, `RelabellingTest` and `DaemonTest` show both.
