# Bug 1032: a coordinator that was cut off called every server silent, or none missing

**How it showed.** Found by a test of the clients, with real processes. `leeway source list --silent` at a coordinator that was cut off listed every live server, and the documented recipe then retired them through another coordinator.
`leeway query missing` said that no member was missing while one was dead. A coordinator that had started without the catalog had no sources, no such query and no series. Each reply was a success, so no client failed over.

**The cause.** These endpoints gave the coordinator's own view, and had no field in which to say that it was blind. [Bug 408](bug-408-all-clear-without-a-catalog.md) had mended only the lists of alerts.

**The fix.** Each replies with a 503 when it cannot know.

| endpoint | when |
| --- | --- |
| `/v1/sources` | The catalog cannot be confirmed. Or the last beat lacks a zone, and since that beat this coordinator has been unhealthy, inactive or out of touch with an active peer. |
| `/v1/queries/{id}/missing` | The answer is unavailable and counted no members, as when the coordinator is cut off or the query is suspended. |
| `/v1/queries/{id}/filters` | It has no such query, and the catalog cannot be confirmed. |
| `/metrics/queries`, `/api/v1/...` | It has no query at all, and the catalog cannot be confirmed. |

**The tests.** `CutOffCoordinatorTest`, and `SilentSourcesTest` for the moments after a cut begins and heals.

**The cost.** The sources cannot be listed without a quorum, in the console either, and each list costs a confirmation. If a zone is dark, they cannot be listed for up to a beat and its deadline after a coordinator's trouble.

**The attack.** The original scripts no longer show it. The sources of a zone that no relay speaks for are still listed as silent, as its answers have them.

**An attack** on real processes made 16 kills and pauses under about 3,700 reads of each list, and found nothing.
