# Long, lossy links on one machine

## The problem

Leeway was tuned at 80 ms and no loss. On separate machines, 1% loss on two far links left 66% of answers bounded. Work on
that needs a run that anyone can repeat on one machine, at full size, in which handshakes, slow start and retransmission are
real. Not every kernel has netem, so the delay has to be made in user space.

## The design

Each region is a network namespace with one TUN device. One process, `router.c`, has a thread for each region that reads the
region's packets, queues them by link, and writes them to the receiver's device when they are due. Traffic within a region, which
is all of the agents' datagrams, never reaches the router.

- **TUN devices offer no offloads** unless asked, so the kernel cuts segments to 1,500 bytes before the router sees them. With veth
  pairs, one packet of 64 KB could cross a link and be lost or kept whole. The record gives the largest packet of each link.
- **The namespaces have no names.** The router holds them, and it exits when the pipe from the bench closes. So two benches cannot
  clash, and a SIGKILL leaves nothing to clean up. We checked: none of a run's processes was left 2 s after one.
- **The bench stays outside**, and reaches the coordinators through ports that the router forwards from loopback. A route from the
  host into the namespaces would need addresses that no other run uses.
- **A link keeps its order.** Independent jitter on each packet would reorder every burst, which long links seldom do. The cost is
  that in a dense stream the extra delay is near the top of its range.
- **TCP's saved metrics are off**, because a region's hosts share one address, and would otherwise inherit each other's round trips.

| option | outcome |
| --- | --- |
| the audit's Python delay line | Not built for this. It has two processes for each link, so 56 for eight regions, and neither jitter nor loss. |
| `wirefilter` | Not tried. It must be installed, and needs a process for each link or host. |
| Java | Not tried. Java 17 cannot make a TUN device without native code, and a collector's pause would delay every link at once. |
| C, compiled at each run, at niceness -15 | 385 of 199,698 packets over 2 ms late, at worst 4.5 ms. |
| the same at real-time priority (chosen) | 4 of 199,644, at worst 2.1 ms. Both were measured at once, at a load of 36 on 32 cores. |

The price is a C compiler, for workloads with a network only. The audit keeps its own delay line: it joins bridges of many hosts,
each with its own address and filter rules, which this router does not model.

## Accuracy under load

UDP probes, 5,000 on each link, during the first full-size run below (niceness -15, load 40 on 32 cores). The jitter is 10 ms.

| link | least | median | p99 | most | lost, there and back | expected |
| --- | --- | --- | --- | --- | --- | --- |
| 20 ms, 0.1% | 20.6 | 26.2 | 30.3 | 33.2 | 0.48% | 0.2% |
| 75 ms, 0.1% | 76.0 | 81.5 | 85.7 | 90.0 | 0.18% | 0.2% |
| 340 ms, 1% | 340.8 | 346.1 | 350.0 | 353.2 | 1.98% | 1.99% |

The first row's loss is high, and we found no cause. Two further runs of 100,000 probes on such a link lost 0.20% and 0.23%. Over
the whole run the 0.1% links lost 0.098% of 3.3 million packets, and the 1% links 0.97% of 274,000. No packet was over 1,500 bytes.

## The baseline

The reference `planet` workload, seed 1, judged by the referee, before any work on long links. TCP used BBR. Other work kept the
machine's 32 cores full. The first run, on the system of 68c23b1, does not count by the bench's own rule: the replay fell 0.8 s behind.
The second is on the system of 1966aec, with the router at real-time priority.

    ./leeway bench --workload planet --record run

| | target | 60,000, first | 60,000, second | 6,000 |
| --- | --- | --- | --- | --- |
| offences, and writes unacknowledged | 0 | 0 | 0 | 0 |
| bounded | | 59.8% | 72.2% | 88.7% |
| bounded away from faults | 99.7% | 61.7% | 75.5% | 94.1% |
| age, p50 and p99 | 0.35, 0.8 s | 0.54, 1.76 | 0.49, 1.14 | 0.36, 1.20 |
| coordinator killed: recovered | 4 s | 106.7 | 11.0 | 2.7 |
| the same in a surge | 4 s | 5.7 | 24.5 | 1.5 |
| region cut: flagged | 2.9 s | 2.3 | 1.3 | 1.1 |
| region cut: recovered | 4 s | 46.7 | 8.1 | 3.9 |
| region cut: independent queries bounded | 96% | 72.8% | 92.2% | 97.0% |
| coordinator reports | 3.5% | 3.43% | 3.09% | 2.43% |
| coordinator messages | 1% | 0.64% | 0.59% | 0.82% |
| source messages | 12% | 11.7% | 11.3% | 11.2% |
| worst lag of the replay | 0.5 s | 0.82 | 0.03 | 1.34 |
| packets over 2 ms late | | 2.9% | 0.02% | 1.7% |

In all three, the catalog's leader was in us-west, and us-east was cut off. The times to recover say little at full size, because 99%
of the queries were seldom bounded at once even without a fault. The second run's links carried 3.4 million packets on half a core.

The run of 6,000 sources ran beside the first. Its lag was all at the first step: its 27 processes of agents, relays and clients had
not started in the time allowed. A run now gets longer to start for each region.
