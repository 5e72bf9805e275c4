# Who decides that a coordinator is dead

Evictions and takeovers are still settled as below. The waits and the moves were replaced: see
[suspect, then drop](suspect-then-drop.md) and [placement by distance](placement-by-distance.md).

## The problem

Recovery must take under 3 s, and a ZooKeeper session cannot safely be shorter than 4 s. So peers must judge each other
by heartbeats. But two that are cut off from each other, and not from the catalog, will each judge the other dead.

## Options

- **A leader that places zones.** It moves the question to who replaces the leader.
- **Each publishes whom it hears, and placement is a function of all the views.** We worked this through on paper. The
  isolated coordinator's view lands a moment after the majority's, everyone is accused at once, and zones move twice.
- **Evictions are commands in the log, and an evicted coordinator cannot evict.** The first wins. One that has lost most
  of its peers waits half a second longer, so the majority is usually first.

## Choice

The third. It needs one more rule: an evicted coordinator cannot tell dead peers from a partition. So it writes a request to join to the log, and takes over only if no active coordinator writes back within a second.

None of this has to be right for answers to be right. Partials name their zones, and the merge counts each zone once.

Planned moves (joining, draining, rebalancing) are made just after a beat's deadline, when no instant is open, so they cost no
answer. A coordinator that is cut from the catalog cannot learn that it has been evicted, so it used to let its relays go by
itself, once a healthy peer had had time to evict it. At first it let go a second sooner than that. On separate machines
its relays were then sent straight back to it, and a beat was lost, also after every slow election in the catalog. It now keeps them, and
[has them ask the others too](missing-members.md#the-last-coordinator).

The wait for one that has lost most of its peers did not work on real machines. Their heartbeats stop at different moments, so at
its first loss it still counted the others as heard, and evicted a healthy one at once. Random trials could not object, since no answer was wrong. A peer that is
two heartbeats overdue, or says that we are, now counts towards "most", and `ScenariosTest` has that case.

## A zone that cannot reach its owner

On 1,000 machines, some relays' links to one coordinator got no reply for 35 s. Its peers could hear it, so nobody evicted it, and
they kept sending those relays back to it: 941 sources were missing, and the run missed its bounded share.

- **Forward their digests through another coordinator.** A second path for every frame, and a session with two ends.
- **Evict the owner.** One bad link would move a quarter of the fleet.
- **Move the zone** (chosen). After two failures in a row, a relay's hello names the coordinator that it cannot reach. Whoever hears that
  adopts the zone through the log, if nobody had a digest of it at the last deadline. So a zone that works is never moved.

Our first version pinned the adopted zone. A scenario in which *no* relay could reach one coordinator then failed: balancing saw it
idle and gave it every other zone in turn, each of which went dark. So it is the coordinator that is marked. It is given no zones for five
minutes, or until it is evicted. A path that stays broken therefore costs one step of balancing, a few seconds without digests from a
twenty-fourth of the zones, every five minutes, until the operator mends it or drains that coordinator.
