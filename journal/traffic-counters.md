# Are the traffic counters telling the truth?

Every traffic figure comes from counters inside our own processes. A kind of message that was not counted would make
every one of them look better, and nothing else would notice. So they were checked once against the kernel.

    python3 ../shared/workloads/make.py kestrel w --sources 6000 --seconds 60 --seed 12
    sudo unshare --net testing/tools/check-counters.py w record

The bench runs in a network namespace of its own, where nftables counts packets by port. The loopback is given a
1,400-byte TCP payload and no offloads, so that one segment is one message. Both counts are read at the same quiet moment
between beats, 15 beats apart. Security was off, since the counters count payload and not TLS records.

| commit def4c89 | the bench | the kernel | difference |
| --- | --- | --- | --- |
| source_messages: datagrams to the relays' ports | 90,114 | 90,114 | none |
| coordinator_messages: segments with payload, to the coordinators' ports | 4,033 | 4,039 | 0.1% |
| coordinator_bytes | 1,290,819 | 1,291,003 | 0.01% |
| all_messages: all datagrams, and segments both ways | 104,710 | 104,702 | 0.01% |

We expected the kernel to count fewer segments, where two small frames share one. That hardly happens, since each frame
is flushed as it is sent.

Not checked: `coordinator_reports`, which the kernel cannot see. It was then `Frame.reports()`: each source in a digest, each
probed sum, each alarm, each inherited rule, and one for a digest's scale factors. Nor are TCP's bare acknowledgements counted by
anyone: the format defines a message as a datagram or a frame.
