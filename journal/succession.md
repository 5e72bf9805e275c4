# Who decides that a coordinator is dead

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

The third. It needs one more rule: an evicted coordinator cannot tell dead peers from a partition. So it knocks, by
writing to the log, and takes over only if no active coordinator writes back within a second.

None of this has to be right for answers to be right. Partials name their zones, and the merge counts each zone once.

Planned moves (joining, draining, rebalancing) are made just after a verdict, when no instant is open, so they cost no
answer. A coordinator that is cut from the catalog cannot learn that it has been evicted, so it lets its relays go by
itself, once a fit peer has had time to evict it. At first it let go a second sooner than that. On separate machines
its relays were then sent straight back to it, and a beat was lost, also after every slow election in the catalog.
