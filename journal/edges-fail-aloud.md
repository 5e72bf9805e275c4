# At the edges, fail aloud or take what Prometheus takes

Three right answers became wrong ones on their way in or out. Each was found by using Leeway as another program would.

**The locale (1441).** With none set, Java 17 decodes arguments as ASCII, so `Müller` selected nothing and a sum of 1,000 was bounded at 100. `-Dfile.encoding` does not reach
arguments, and `sun.jnu.encoding` is not a supported setting. So the launcher runs Java in `C.UTF-8`. Where that locale is missing, or the bytes are not UTF-8, the JVM leaves U+FFFD, and such an argument is refused.

**Autoscalers (1442).** KEDA reads an empty or infinite result as 0. `leeway_query_usable_hi` was empty whenever a server was missing, and for a client whose clock was 2 s ahead.

| option | verdict |
| --- | --- |
| Tell users to set `ignoreNullValues: false` | The default would still scale down. |
| Give NaN, or the last usable value | Other programs take NaN for 0, and the last value is silently stale. |
| Fail every empty query | A dashboard of many queries would be blank whenever one is unusable. |
| **Fail an instant query of one end of one query** | Chosen. It also fails if only some groups are usable, since their sum would look whole, and for a finite `lo` that is not usable, which is often 0. |

It fails at a past instant too, since a client's clock may be behind by any amount.

**Discovery (1404, 1444).** One empty file, or one label that no agent could have, failed the whole load, so no new server was missed from then on. Such a file now adds nothing, and
the guards against a large change still catch one that was cut off. A label or a target that no agent could have is left out with a warning. The password of a URL is sent,
and redirects are followed by our own loop, so that it goes to no other host. A pattern is matched at each load.

**Retiring by the inventory.** An autoscaler's crashed servers stayed missing until an operator retired them. With `--retire`, a load retires those that were listed, no longer are, and are silent.
Retiring every silent server that is not listed would also take a static server that the autoscaler never knew. A server that leaves the list while it still reports simply stays in the stored inventory until
a later load finds it silent or gone, so the catalog needs no new state, and the limit of a tenth at a load covers it. It was decided by argument.
