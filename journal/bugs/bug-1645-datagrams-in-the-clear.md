# Bug 1645: agents' datagrams were in the clear

Found by a review of the documents and the journal.

**How it showed.** Anyone on the network could read a server's labels and values, in its datagrams and in its requests to join.

**Cause.** Packets were authenticated, and not encrypted.

**Fix.** An agent with a key encrypts all that follows its id, and the labels in its requests. A relay answers each source in the form in
which it last heard it, so older agents still count. AES-GCM with the packet's number as its nonce was rejected: the clone of a running
machine repeats numbers (bug 1619), which would give away the authentication key. The old tag of the plain bytes now also derives the
packet's AES key, as in SIV. The id cannot be hidden without a key that all of a zone's servers share, since it tells the relay which key to
try. The other half of the report was that whoever can connect to a user's own ZooKeeper can change the catalog. Each new entry had an open ACL, so an
operator could not prevent that. Nodes now take the ACL of the chroot. Leeway cannot choose one itself, since only the operator knows by what
identity the ensemble knows the coordinators.

**Test.** `PacketCodecTest.aPacketDoesNotShowItsDatagram` and `JoinServerTest.aRequestDoesNotShowItsLabels`.
`PacketCodecTest.anAgentThatDoesNotEncryptIsRefused` shows that older agents are now refused.
`ExternalZooKeeperTest.everyNodeHasTheAccessRulesOfTheChroot` has the ACLs.

**Cost.** No byte in a datagram. One more HMAC and one AES key for each packet at each end. A relay of an earlier version cannot read a new
agent, so relays are upgraded first, as the manual has always said.
