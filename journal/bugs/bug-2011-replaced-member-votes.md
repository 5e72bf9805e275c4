# Bug 2011: a replaced member voted beside its successor, and a split lost acknowledged queries

Shown on real processes by an independent test of the catalog: 5 of 10 were gone.

**Cause.** ZooKeeper knows a member only by its id. The old host and the new one each completed a quorum.

**Fix.** A status carries its member's list. A starting member does not vote while any other lists another process in its place, or a list of another size.
A running member stops when its leader, or a majority, does not list it. Comparing the lists as text would refuse members that reach each other through proxies,
so a member asks at an address that is spelt otherwise, and knows itself there by a random id.

**Test.** `MembershipTest`, in the catalog: `aMemberThatWasReplacedDoesNotVoteWhenItsHostReturns`, `aMemberThatIsReplacedWhileItRunsStops` and `aLongerListMakesNoSecondQuorumBesideTheShorter`.

**Cost.** A member at a new address joins only when the others have its address. A follower opens two more connections at each election, and waits for neither.
