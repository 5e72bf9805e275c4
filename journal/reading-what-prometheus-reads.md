# Pages are read as Prometheus reads them, and an exporter's word on its failures is believed

**The problem.** Real exporters and public bug reports showed false pages and wrong answers. A redirect, gzip, a quoted name or a read of 1.3 s fired `up == 0` (1434).
The blackbox exporter was never told the timeout, so a hung target did not page (1433). When the nginx exporter said `nginx_up 0`, a sum of 9,010 was bounded at 10 (1424).

## How long a read may take, and how long it stands

One number, the interval, was both of those.

| option | result |
| --- | --- |
| Prometheus's 10 s, and values stand until a read has timed out. | A fast exporter that hangs would stay bounded for 11 s, where the promise was 2. |
| A timeout of 3 s. | A page of 6 s, which Prometheus reads, would still fire `up == 0`. |
| **10 s for `up`. A page stands for an interval and twice what its read took.** | A hung page is unknown after 2 s as before. A page of 6 s was bounded in 20 of 20 answers, with `up` at 1. |

## An exporter that says it has failed

While a flag shows a failure, a metric that lacks series which it had is unknown. Every metric's lines are counted, so this holds for a query that is added during the failure too.

Taking every `*_up` and `*_success` for a flag would not do. The node exporter reports a failure for each collector whose hardware is absent, and `node_network_up` is 0 for a spare port.
Every container that ended would then leave the network's metrics unknown for good. So a collector counts once it has worked, and a labelled `_up` counts only if it names the exporter itself.

An agent that starts during a failure has seen no healthy page. After `nginx_up 0` it awaits `nginx_*`. The same guess for a collector would make `node_zfs_*` unknown on every host without ZFS,
so there the operator must name the metrics. The page gives no sign that tells the two cases apart.

## Names

Prometheus 3 asks for OpenMetrics and unescaped names. Asking so would rename `queue_depth` to `queue.depth` under every stored query, which would then find no series and stay bounded.
So quoted names are always read, and are asked for only with `utf8_names`. Gzip is read and not asked for, since most exporters are on loopback.

## Naming an input that does not answer

One exporter that has never answered may have any metric, and only the agent's log said which it was (1438). Its name could have gone with each unknown value, through tallies and partials.
That would put text on the path of every answer. Instead agents and relays send the names every 5 s while there are any, and the list of missing members asks for them in a survey. A healthy fleet sends nothing more.
