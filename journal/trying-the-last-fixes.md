# Trying the last fixes

A tester who wrote none of them tried eleven fixes on real processes, at commit `8b587f37e`. "Before" is commit `0414671e9`.
Each cluster had one coordinator and at most eleven servers, and up to six clusters shared two cores.

| bug | what was tried | runs now, before | result |
| --- | --- | --- | --- |
| 2501 | A server died as its relay's slow link recovered. Then relays were paused and killed. | 2, 1 | It was paged after about 3 s, against 1.5 s before, when two healthy servers were paged too. Its pages stayed. A plain death took about 1 s in both. |
| 2620, 2610 | Two of three holders were dead while four servers joined and the relay restarted. | 1, 0 | None of their 12 sums was usable until one was retired. Nothing made a join fall on the beat of a suspect's return. |
| 2600 | A StatsD route went quiet under 22 alerts. | 2, 1 | [Bug 2680](bugs/bug-2680-low-share-of-quiet-counters.md), which is new. |
| 2517 | Servers died, stopped and restarted in maintenance. | 2, 2 | Mended. One that restarted has no assumed range until its window fills, so an alert with no tolerance is unknown where it was clear. |
| 2611 | Beside a dead pool, an exporter, two agents, the relay and the coordinator failed in turn. The later runs had only the dead pool. | 2, 1 | None of 52 pages ended wrongly. Some do not end: [bug 2681](bugs/bug-2681-other-pages-wait-for-a-blank-term.md). |
| 2630, 2650, 2534 | The scripts that found them. | 1, 0 | Clean. |
| 2482 | Reads of a full history. | 1, 1 | None of 49 lacked groups, against one of 76 before. That proves little. |
| 2590 | The Python client watched while two zones were late. | 1, 1 | It kept the best answer, but did so before too. |

In the first run of bug 2517, a restarted server's window had not filled when the run ended, some 5 s after it had in the run before.
That restart was not timed. In the second run it was, and the window filled on time.
