# TLS by role, and rotation in three steps

**Roles, not host names.** Links are redirected to whatever address owns a zone, so a host name would prove little. What matters
is that a relay is not a coordinator, and which zone it has. A certificate says so in a URI. Zones alone were not enough: queries
select by label, so a relay could have enrolled a source that claims another site. So a certificate can also pin labels. A source whose label differs is
left out and the link stays, or one server could cut off its zone.

**ZooKeeper** given only key files admits every certificate of the authority, so a relay could have written the catalog. We
thought of a second authority, which every operator would then have had to understand. ZooKeeper does take a provider and a context
by class name, and `MemberTls` uses both, at the price of one identity for each process. We also guessed that its client would skip
host names when told to. On Netty 4.2 it does not, so the catalog's certificate lists its hosts.

**Handshakes in a failover.** 150 relays dial one coordinator at the same moment, all in one process on a shared 32-core machine.
A relay waits 700 ms for its first reply.

| | all answered, first time | warm | CPU of the coordinator's thread, warm | CPU of both ends, fourth round |
| --- | --- | --- | --- | --- |
| the JDK's TLS | 702 ms | 200 to 430 ms | 96 to 183 ms | 2.4 s |
| BoringSSL, through Netty | 496 ms | 125 to 177 ms | 67 to 91 ms | 1.0 s |

So BoringSSL is used where it loads. A coordinator is warm by then, from its own start. Certificates are checked on a pool; about
0.5 ms of each handshake, including the accept, stays on the coordinator's thread. Moving that too would mean handing a channel
from one loop to another, which 90 ms did not justify.

**At full size** (60,000 sources, 276 zones, four coordinators, 80 s of kestrel, with security on and real-time priority on a shared
machine; two runs). Both passed the judge, with 100.00% of answers bounded and all messages at 13.5% and 13.8% of streaming.

| fault | coordinator killed | coordinator paused | half the zones' relays killed | each catalog member killed |
| --- | --- | --- | --- | --- |
| recovered after | 0.86 s | 1.06 s | 1.12 s | 0.57 to 0.73 s |

Enrolling the fleet from cold takes 5 to 15 s longer than without security. A run of `storm` without that priority, at a load average
of 70, fell behind its own replay and had 25% bounded. We had no run without security under the same load to set beside it.

**What failed.** On two crowded cores the fault tests left writes unacknowledged for 30 s. A handshake costs the JDK's client 5 to
10 ms, and the client cancelled an attempt after a second and began another, so with enough of them queued none could finish. Now
a slow attempt goes on beside the next (`HedgedRequest`). That ended the unacknowledged writes.

Watches had the same trouble for other reasons: see [two-cores.md](two-cores.md).

**Rotation.** With two steps (add the new key, drop the old), relays must be updated before agents, and a mistake in the order
silences a zone. With three (accept, use, drop), neighbouring steps work with each other in both directions, so a configuration tool
may reach the machines in any order. The same steps serve datagram keys and the authority. Files are polled, since a watch misses
the symbolic links that such tools swap. There is no revocation list: every verifier would need it to be fresh, and rotation needs
only the copying that is already there.

## To repeat it

This runs a full-size cluster with security on, through every kind of fault:

    ./leeway bench --sources 60000 --queries 5000 --seconds 150 --faults
