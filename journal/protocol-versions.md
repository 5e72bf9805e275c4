# One protocol version, agreed with each peer

This decision was replaced by [one-version](one-version.md).

## The problem

Each format had its own version byte, and a process refused any other value. So a change of format meant stopping every agent, relay
and coordinator together. A newer coordinator could also write a command that stopped the older ones.

## Options

This was decided by reasoning, and there are no measurements.

| option | why not, or why |
| --- | --- |
| Tagged fields that a reader may skip, as in Protocol Buffers | A field that is skipped can change what evidence means, and the reader would not know. It also adds a byte to every field. |
| One version for the whole cluster, kept in the catalog | Agents live in other people's programs, and one old agent would hold back everything. |
| A handshake before the first message | It adds a round trip to every link, and datagrams have no connection. |
| **Each message names its own version and its sender's newest** | One more byte in a message, and no round trip. The first messages use the oldest version. |

The catalog has many readers and is kept for ever, so it does use one version for the cluster: the newest that every known
coordinator has announced. It never falls, because entries in the newer version are already in the log.

## What it costs

A hello is always in the oldest supported version, so new information goes in a later message. There is no downgrade once all
coordinators are upgraded. [The protocol](../docs/internals/protocol.md#versions) has the rules, and `RollingUpgradeTest`, `DatagramCodecTest` and
`CatalogUpgradeTest` run two versions against each other.
