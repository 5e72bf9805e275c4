# Bug 2630: a rolling maintenance held back the page of an edited `absent`

Shown on real processes by an independent test of the fix of [bug 2531](bug-2531-edit-in-maintenance-fires-absent.md), which brought it in.

**How it showed.** Three servers lost a series, and then the rule's `for` was shortened. While the first two took turns in maintenance, it never fired, though the last holder was in service.

**Cause.** A revision that had never seen the series took any server in maintenance that ever lost them for their last holder.

**Fix.** A server whose maintenance begins after the revision's first answer counts only if it had the series until about then. For one that is in maintenance already, the relays are asked when the term's other members lost them (`FormerHolders`).
It no longer counts once another is found to have had them later, or to have lost them with it while both were in service.

**Not chosen.** To ignore old losses would page for a service that was stopped before its window, after every edit or restart.

**Tests.** `absent-edited-before-maintenance.test`. In `QueryScriptsTest`, `aNewAbsentFiresThoughAFormerHolderIsAlreadyInMaintenance` failed before, and `aNewAbsentIsUnknownWhileItsLastHolderIsInMaintenanceThoughAnotherIsNot` guards the other side.

**Cost.** Such a revision asks the relays once about each member, for about 2,000 at a beat, and is unknown until it has found the later holder.
If a rule is edited after its service stops and before the maintenance starts, its wait runs on and pages, as in [bug 2351](bug-2351-series-that-go-before-maintenance.md).
