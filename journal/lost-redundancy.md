# Showing lost redundancy

With a relay and a catalog member both dead, `leeway status` said healthy. Restarting a second member then stopped every answer, because
a member [rejoins only while all the others are up](catalog-old-disk.md). The status described one coordinator, which was indeed fit to serve.

## Decisions

**Ask when a client asks.** Only a zone's owner knows its relays. The options were compared by counting, and only the last was built.

| option | messages with 16 coordinators | how old |
| --- | --- | --- |
| relays in the peers' heartbeats | none more, but each is larger, for ever | up to a heartbeat |
| a broadcast at each beat | 133 a second, for ever | up to a beat |
| every change in the catalog | a write for each lost link | not known once the quorum is lost |
| a survey for each request | 30 for each, and none otherwise | made after the request came |

The last column decided it. A script that has just stopped one process must not be told, from a stored result, that its partner is safe.
Callers share surveys, which are at least 200 ms apart. Scrapes reuse one for 10 s, so scraping all 16 costs at most 48 messages a second.
That is 0.016% of streaming from 60,000 sources.

**Write through each catalog member.** An open session says little: a paused member keeps its socket. A committed write shows that the
member is up to date and in the quorum, and works with any ZooKeeper. The price is that without a majority every member reads `down`.

**The catalog remembers a pair of relays for each zone.** Otherwise a zone that lost a relay looks like one that never had two, and one of them
must be misreported. An owner's memory would not survive a failover, and a configured count is one more thing to get wrong. The pair is replaced
only by as many connected relays, so a new relay makes up for a lost one with no command.

**`healthy` changed its meaning.** It is the word that people and scripts test, so it is now false when redundancy is lost. Clients that choose
a coordinator use the new `ready`. `/readyz`, `leeway_healthy` and a watch's heartbeats are as they were, or one lost relay would take every
coordinator out of a load balancer.

**Rankings stay out of the history's ring.** A top 100 would take the room of a hundred queries, and shorten everyone's history. The Prometheus API
has each query's last two rankings, and a scraping Prometheus keeps more.

## On real processes

`testing/tools/restart-drill.py` runs three members, three coordinators, two relays and one agent. This is one run, on a busy machine.
The times are until two coordinators, asked in turn, had both said that the partner was not safe.

| process | killed | paused |
| --- | --- | --- |
| catalog member | 0.16 s | 3.0 s, which is two replies that each waited 1.5 s for it |
| coordinator | 0.06 s | 0.58 s |
| active relay | 0.25 s | 1.9 s |

With a member and a relay dead, the status said `DEGRADED`, exited with 1, and called neither other member safe. All eight processes were then killed
and started in turn, each as soon as `--safe-to-restart` allowed. All 20 answers that a watch got meanwhile were bounded.

## What it does not see

- A paused relay counts as up until it misses a beat. The survey does not reach down to relays, which would cost two messages for each.
- Whether agents can reach the standby relay, and whether the other coordinators can reach each catalog member. Ask those coordinators.
- A catalog member's copy of the authority's certificate. Its own certificate is read from a handshake, at most once a minute.
- The dashboard's expressions are checked by promtool, but it has not been opened in Grafana.
