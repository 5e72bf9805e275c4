# Bug 6661: the agents' own long windows take the room of needed ones

**Found by** an independent test of the windows' mends, with Sloth's rules beside the last release.

**Symptom.** One daemon had 24 SLOs of 300 series each. Two minutes after the last was applied, the last release had cleared all their page alerts. Now eight were unknown, and a minute later all were, since the agent was over its memory for windows and had suspended rates of five minutes too.
At a coordinator with a heap of 128 MB, 13 SLOs that the last release had admitted were charged 40 MB of the 22 MB allowed. After the upgrade the status warned, a new window was refused, and one dead server left all 13 ticket alerts unknown.

**Cause.** Since [5264](bug-5264-errors-in-a-gap.md), each length of each side is a hidden query. An SLO of Sloth's has 16 windows on each agent where it had four, and is charged 3.1 MB where it was 1.3 MB.
Those queries only raise a value that lacks a server, but agents suspend them no sooner than needed ones. A reader also takes one that has no room for one that is loading, and so tolerates nothing.

**Mend.** Those windows are *spare*, and have only the room that others leave.

- An agent that is out of memory first suspends the same token's rates of over 15 minutes whose series also have one that is five times shorter (`SpareRates`), if that can make the room.
- A coordinator admits a query by its needed steps, and keeps spare ones last. A reader is told that those have no room, and does not wait for them.
- A short window was charged for two whole blocks, though the second fills only as it leaves the first.

| option | why not |
| --- | --- |
| Mark the expressions in the agents' orders. | A term is shared, so every registry would have to track whether all its readers are spare. |
| Mark them in their text. | They would share no window with the same rate in a rule, and an upgrade would empty them. |
| Suspend any long window first. | A needed one may have taken days to fill. |

**Cost.** While they have no room, a long rate can miss what a server counted while it was missing, as in 5264, and the agent's log or the status says so. An agent also takes a user's own long rate for spare if it has a short twin.

**Tests.** `LongRatesTest.longRatesLeaveAnAgentRoomForAShortOne`, `AdmissionTest.theAgentsOwnLongWindowsTakeNoRoomFromNeededSteps` and `KeeperTest.nobodyWaitsForSpareStepsThatHaveNoRoom`. On real processes, all 24 SLOs were then clear for the three minutes that were watched.
