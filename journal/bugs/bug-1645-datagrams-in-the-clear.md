# Bug 1645: agents' datagrams are in the clear

**Open.** Agents' datagrams show ids, labels and values to anyone on the network, and whoever can connect to your own ZooKeeper can change the catalog. Keep both on a private network.

Found by a review of the documents and the journal. [SECURITY](../../SECURITY.md) has what is known of it.

**Test.** `PacketCodecTest.aPacketDoesNotShowItsDatagram` is expected to fail. No test shows the part about ZooKeeper.
