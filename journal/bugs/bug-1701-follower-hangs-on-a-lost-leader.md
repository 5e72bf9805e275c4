# Bug 1701: losing the leader's host left no quorum for 940 s

Shown on real processes by an independent test of the catalog's storage.

**Cause.** A follower's write to the vanished leader blocked while it held the stream's lock. Its shutdown, and the close of its TLS socket, waited for that write.

**Fix.** A thread of its own writes to the leader (`learner.asyncSending`), and members' sockets are reset when closed. Bug 1520 has the same symptom, but is not shown to have this cause.

**Test.** `MemberLinksTest.theOthersGoOnWhenTheLeadersHostVanishesUnderLargeWrites`.

**Cost.** One more hand-over between threads for each packet to the leader. It was not measured.
