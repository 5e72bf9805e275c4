# Bug 6253: a group's step stayed in one side of a share

Found by reading, for the mend of [5101](bug-5101-a-ratio-of-different-times.md).

**Cause.** A closed block kept one number for each step, so steps whose groups had different members were not compared at all. A step that one side of a group could not use stayed in the other side.

**Mend.** A share's blocks also keep two bytes for each group of such a step (`GroupTurnouts`). A group is left out of both sides where one cannot use it, or where they lack different numbers of the same servers.

| option | why not |
| --- | --- |
| Leave out the whole step. | One broken group would blind all the others. |
| Compare a checksum for each group, and widen. | One uneven step would leave a share of swinging traffic unknown for the whole window. |

**Cost.** A group of a share is charged 560 bytes more for each 256 steps, which is 95 kB for a month of minutes. In a group of 2,000 servers or more, the numbers of the missing are not compared, since late reports would make them differ.

**Tests.** `KeeperTest.aGroupsStepThatOneSideCannotUseIsLeftOutOfTheOther` and `aGroupsUnevenStepsStayOutOfALongShareAndTheOtherGroupKeepsThem`.
