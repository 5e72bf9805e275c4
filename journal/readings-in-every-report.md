# Every report carries the exact reading

## The problem

The starting design has a report state only its filter: "my value was inside this interval". Then everything sharper
has to come from the source. A probe is two more datagrams that can be lost, and a relay can pool only what
the filters let through, so pooling needs narrow filters, which need orders.

But a source must speak once a beat whatever happens, and a datagram costs the same at 60 bytes as at 90.

## Options

1. **The filter alone.** Probes go to agents, and count as source messages.
2. **The reading alone**, with every filter kept at the relay. No orders to agents at all, except that spike alarms need
   a threshold in the agent anyway, and that threshold is a filter.
3. **Both.**

## Choice

Both. The relay then holds the exact state of its zone at every beat, so

- a probe is one round trip on a link that is already open, and never reaches an agent;
- a pool is checked against true values, and a sum needs no agent filter at all;
- a new coordinator is told a whole beat again at once, from the reports that the sources sent for it.

The agent's filter is left with what only the agent can do: ceilings and floors, which see every change.

Cheap probes changed the allocator too. It does not have to be safe, or even careful: an answer that comes out too wide
is mended within the beat. In a replay of kestrel, probes are 0.02% of streaming.

## What it costs

Eight more bytes for each gauge in a report. With the other fields, that limits a source to 32 gauges.

Option 2 was not built. By our count of filter changes (about 1,000 a beat, of 7,800 reports), it could save at most an
eighth of the reports, and only by a second mechanism beside the alarms' thresholds.
