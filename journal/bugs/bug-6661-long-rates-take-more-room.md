# Bug 6661: the agents' own long windows take the room of needed ones

**Found by** an independent test of the windows' mends, with Sloth's rules beside the last release. It is open.

**Symptom.** One daemon had 24 SLOs of 300 series each. Two minutes after the last was applied, the last release had cleared all their page alerts. Now eight were unknown, and a minute later all were, since the agent was over its memory for windows and had suspended rates of five minutes too.
At a coordinator with a heap of 128 MB, 13 SLOs that the last release had admitted were charged 40 MB of the 22 MB allowed. After the upgrade the status warned, a new window was refused, and one dead server left all 13 ticket alerts unknown.

**Cause.** Since [5264](bug-5264-errors-in-a-gap.md), each length of each side is a hidden query. An SLO of Sloth's has 16 windows on each agent where it had four, and is charged 3.1 MB where it was 1.3 MB.
Those queries only raise a value that lacks a server, but agents suspend them no sooner than needed ones. A reader also takes one that has no room for one that is loading, and so tolerates nothing.

**Why 5264's mend stays.** Without it a ratio is silently too low. This bug leaves answers true, and says what is wrong.

**To try.** Mark those expressions as the first to be suspended, keep a window of three steps without a whole block, and tell a reader which steps have no room.

**Test.** `LongRatesTest.longRatesLeaveAnAgentRoomForAShortOne` is marked. It passes if the agents' own windows are left out.
