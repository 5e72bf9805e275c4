# Bug 4120: a server with too many names is never in doubt

It was found by reading, while [bug 3300](bug-3300-copy-under-another-job-is-left-out.md) was mended, and is shown in the simulation.

**Cause.** Coordinators learn of an unread input from its server's profile, and a server with over 8,000 names has none. Its agent still goes on with its other inputs.

| option | why not |
| --- | --- |
| Such an agent does not go on. | Its server would lose every page to one mistyped port, which is [bug 4000](bug-4000-unread-exporter-costs-other-pages.md). |
| Every server without a profile is in doubt. | One healthy server with many names would widen every query. |

**Fix.** An unlisted profile keeps its unread jobs (`Profile.unlisted`). The layout already had a list of jobs after the flag, which was always empty, so nothing stored changes. Beyond 2,000 bytes, one job with any labels stands for them all.

**What is left.** An agent of version 14 or earlier still sends none. Nor has a profile any that a relay or the catalog has no room for.

**Test.** `UnreadInputsTest.aServerWithTooManyNamesShowsItsUnreadInputToo`.
