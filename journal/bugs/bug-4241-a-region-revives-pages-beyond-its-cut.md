# Bug 4241: a region that was cut off kept reviving pages that had ended beyond it

**Symptom.** Pages opened during an outage of the catalog, and a region was then cut off. The catalog came back, and the others recorded the pages and ended them.
In the recorder's seed 31004, 21 came back with their first `startsAt`, just as the cut healed.

**A wrong guess.** It looked as if the coordinator inside recorded them again when it returned. Its log shows that they came back up to a second before it reached the catalog.
In a longer cut, with an Alertmanager that both sides could reach, two such pages opened and ended every 15 s for as long as it lasted.

**Cause.** A region renews each page that has no row, as one that opened there. But one from before the cut is known outside too, and may end there.

| option | why not, or why |
| --- | --- |
| Renew it only while Alertmanager still holds it. | An end can come between the read and the post, and not every Alertmanager can be read. |
| Renew no page from before the cut. | If the region's Alertmanager restarted, it would lose the page of a server that is still at fault there. |
| **Do not renew one from before the cut if no server of its group is heard in the region.** | The region knows nothing of that group. The page is still posted once, and Alertmanager keeps it for a day. |

**Mend.** The last, in `Mirror.withoutPagesBeyondTheCut`. In the same trial both pages then ended once, and stayed ended. The region's own pages opened and ended as before.
A group with servers on both sides is still renewed. Its page did not end outside in either run, though its tolerance covered the region.

**Tests.** `MirrorTest.aRegionSendsAnEarlierPageOfServersBeyondTheCutOnlyOnce`, and the two after it.
