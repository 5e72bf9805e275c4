# Bugs 5451 and 5456: restarts that stopped the catalog or a zone were called safe

**Found by** an independent test of the disks.

**How it showed.** After three members became five by the manual's steps, the status was healthy with both new ones dead, and called a third safe to restart (5451).
It also allowed the restart of a coordinator whose zone's relays a firewall had kept from the only other one (5456).

**Cause.** The rules went by the coordinator's own list of members, and asked only that some other coordinator was not draining.

**Fix.** A coordinator that was given fewer members than the catalog has reports that as a problem, and calls no member safe. The manual's steps now restart the coordinators.
A coordinator is not safe while it owns a zone that has run out of successors. Such a zone used to stay without one until some other change of the placement, so its owner now has one chosen again after five minutes.

**Cost.** Once the firewall is mended, the restart stays unsafe for up to those five minutes.

**Tests.** `RedundancyRulesTest` and `StrandedZoneTest`.
