# Bug 4202: a server in doubt can be missing and yet no member

**Open.** The audit's `members_count_once` found it, with [bug 4201](bug-4201-unread-exporter-widens-gauges.md). An answer had 75 members and one missing, though 75 had reported. Its intervals were true.

**Cause.** `UnreadMembers` adds a server in doubt to the missing once the answer is made, and takes it to be a member already. A server that has said that it has none of a declared metric is counted in `excluded` instead.
The answer keeps only the number of those, so the mend must carry their names from `TermResults` to the answer.

**Test.** `UnreadInputsTest.aServerInDoubtIsAmongTheMembersOfADeclaredMetric` is expected to fail.
