# Bug 2125: a member that was replaced under the same name voted beside its successor

Shown on real processes by an independent test of the catalog: after one split, 5 of 10 acknowledged queries were gone.

**Cause.** The fix of [2011](bug-2011-replaced-member-votes.md) took a member's own name for proof that the others meant it. The name may lead them to another host.

**Fix.** A status says which process last answered for each other member, and at which IP address (`Sighting`). A member is listed only if that is itself, or the address leads to it.
Telling what each name resolves to was rejected, since one wrong answer from DNS would then stop every member.

**Test.** `MembershipTest.aMemberWhoseNameHasPassedToAnotherHostDoesNotVote`, in the catalog.

**Cost.** Each member asks the others for their status every 5 s, even while it is busy. A member that returns at another IP address waits for that. Members of earlier releases tell nothing, so all must be upgraded.
