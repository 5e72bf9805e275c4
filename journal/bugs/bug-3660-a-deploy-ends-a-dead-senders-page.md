# Bug 3660: a deploy of healthy pods ended a dead sender's page

Found in a trial of [the search for a successor](../forgotten-senders.md#a-successor-on-another-server), with five real agents, StatsD and a real Alertmanager. `forget_after` was 24 s.

**How it showed.** A pod at fault died and was never replaced. Its pages should have stayed open.

| meanwhile | outcome | cause | the fix |
| --- | --- | --- | --- |
| A healthy pod's replacement started 15 s before it stopped. | The pages ended after 32 s. | One count in the overlap was enough. | A sender is a gain only once it has outlasted a silence. A loss counts at once. |
| A healthy pod moved away from a server that rebooted. | The same. | The new run of the agent had lost nobody. | An agent gives no count from before its start, unless its id is new. |
| A server's only pod moved away. | They stayed for the two minutes of the trial. In a simulation they ended later. | Its profile forgets the metric after 15 minutes, and it was then no longer asked. | A search that reaches back so far asks every member. |

`TrueSenders` missed all three. Its healthy pods stop in the beat in which their replacements start, its agents never restart, and an incident takes three minutes.

**Options for the overlap.** To require two counts in a row would not do, since a rolling deploy has one pod too many at every count. An age leaves out all the young ones.

In one run of the same trial with the fix, the pages of all three cases stayed open for its two minutes, and those of a pod that was really replaced still ended after 32 to 34 s. They also stayed if an agent of version 12 had the job.

**What it costs.** A successor usually starts as its predecessor dies, so it is old enough when that is forgotten. One that starts later ends the page `forget_after` later than it did.

**Bug 3662.** A restart of another agent of the job then held the page for its day, as did a missing member: the search needed every agent's memory. A coordinator now counts a group's senders while its page is firing, and the row keeps the count (`SenderCount`).
If any member cannot say what it had, the group must have that many senders again. A member that cannot be heard then counts as having none, so it can only keep the page open.

| option | outcome |
| --- | --- |
| Agents save their senders' comings and goings. | Not built. It would serve neither a missing server nor one without `state_dir`. |
| Use only the coordinator's count, and delete the agents' records. | Not built. A page can open after the death, as that of an idle counter does, and the count then has both the dead sender and its successor. |
| Count once, when the page opens. | Not built. A group that grows in a long incident would lose the page at the first death. |
| **Count every five minutes while it fires, keep the most, and use that only in doubt.** | It shares the 50 requests a second of open pages. |

**A wrong guess.** The count was first kept in the coordinators' memory, which passed every scripted test. The third seed of the generated test lost it at all three coordinators, so it went into the row.

A count was at first written only while the condition still held, and its requests waited for the next beat, so a sender had to last five beats at fault. They now go at once, and the count is written whenever it is finished.
So it must include a sender that is forgotten meanwhile, and it is not used for a server that it could not count. Otherwise the other senders alone would pass for a successor.

A page has no count if its sender dies at its first beat or before its group's turn, if over 32 of the job's servers cannot be counted, or for the series that its group borrows. Its search then needs every agent's memory, as before.
That stays a known issue, and `PagesOutlastSendersTest.soItIsIfItDiesAtThePagesFirstBeat` is expected to fail. Only a count from before the page would close it, which every calm alert would pay for.

**Tests.** In `PagesOutlastSendersTest`, `aRollingDeployThatStartsEachPodBeforeItStopsTheLastSucceedsNobody` and the three that follow it. For bug 3662, `aSuccessorIsFoundThoughAnotherAgentOfItsJobHasRestarted`, `aDeadServerOfItsJobNeitherHidesASuccessorNorMakesOne` and `RandomSendersTest.soItDoesWhileOtherAgentsRestart`.
