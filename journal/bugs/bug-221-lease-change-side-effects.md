# Bug 221: a change of the lease ended a window early, listed healthy servers as silent, and emptied a beat

Found by the reviews of membership and operations and of a failed audit over lossy links that examined bbc28c73.

| how it showed | cause | fix | test in `SettingsChangeTest` |
| --- | --- | --- | --- |
| After a longer lease, a server counted again 48 s before its maintenance ended. | The end is proposed a beat ahead, and counted from the next beat if that came first. | From version 6 it counts from the stated end. | `aLongerLeaseEndsNoMaintenanceWindowEarly` |
| For some seconds every server was listed as silent, in the list that operators pipe into `source retire`. | The last beat of the new timetable lay before the change, so nobody had reported for it. | The last beat of the old lease is shown until one of the new lease has closed. | `aChangeOfTheLeaseListsOnlyTheSilentAsSilent` |
| A coordinator that was waiting for the catalog called whole zones `warming_up`. | The relay's new session digested the last beat again, although it was no beat of the new timetable. That digest had no tallies, and replaced a complete one. | A relay digests again only what is still a beat. | `aChangeOfTheLeaseJustAfterABeatLeavesItsEvidenceAlone` |

**Cost.** The end of a window has a new result in version 6.

**Attack.** Trials with `CHANGING_SETTINGS` change the lease every few seconds, among six values and under faults. They found nothing.
