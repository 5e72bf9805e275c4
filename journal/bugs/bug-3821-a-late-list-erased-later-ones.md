# Bug 3821: a late list erased a zone's later ones, and a bounded answer left a server out

Found in a replay of 2,000 living servers on [a crowded host](bug-3700-a-silent-zone-kept-a-server-that-had-left.md#bug-3702), in two of about 50 seeds.

**How it showed.** A server took a new `pool` 124 ms before a beat, and its relay listed it. Sums over that pool were bounded without it. In the other seed, 53 answers lacked new or relabelled servers.

**Cause.** A coordinator learnt a list of that zone from 7 s earlier. `ZoneLists` took any list over 6 s older than its latest to mean that the later ones had come from a wrong clock, and erased them. The old list was then in force for the present beat.

**Fix.** Only the coordinator's own clock shows that a list is of a time that has not come. It forgets such lists once a beat, and a late list takes its place in the past.

**Test.** `ZoneListsTest.aListThatComesVeryLateLeavesTheLaterOnesInForce`. Both seeds were clean with the fix, and so were 40 of `simulate --hardship WRONG_CLOCKS,CHURN,CHANGING_RANGES`.
