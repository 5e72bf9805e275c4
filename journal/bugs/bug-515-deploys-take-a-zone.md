# Bug 515: deploy tokens could take a whole zone out of every query

Found by the review of membership and operations that examined bbc28c73.

**How it showed.** The servers of a zone retired as they stopped. A deploy token was granted windows for 8 of 8, where 2 are allowed. They came back still in maintenance,
and the zone's sum was bounded at 0.

**Cause.** The limit for a zone counted only the sources in maintenance that were on the roster.

**Fix.** `Maintenance` remembers the zone of each source that a deploy token takes out. While it is retired, it still counts in that zone's share and in its size.

**Test.** `FleetTest.serversThatRetireInADeployStillCountAgainstTheirZonesLimit`.

**Cost.** A new field in snapshots of version 6.

**Attack.** A review took a whole zone out by retiring its expected servers first, so that their windows counted against the share of those that are not enrolled.
Now a source that enrols in a zone whose share is used up leaves the deploys' windows: `FleetTest.serversThatRetiredBeforeTheirDeployCannotComeBackBeyondTheirZonesLimit`.
