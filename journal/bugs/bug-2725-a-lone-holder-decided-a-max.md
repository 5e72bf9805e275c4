# Bug 2725: a max or a count of groups paged when one group's only server died

Shown on real processes by an independent test of the fix of [bug 2352](bug-2352-only-holder-of-a-group.md).

**How it showed.** The only server of one of three jobs died. `count(sum by (job) (req) > 50) < 3` and `max(sum by (job) (req)) < 500` paged, and that max was usable at 200 for 900.

**Cause.** A group with one holder was supposed to have stopped, but never to be only cut off, as a group with several is.

**Fix.** It is now also counted as it was last heard, unless the groups are taken for pods. Until the relay's record comes, or if its zone is silent, an emptied group has the last value that the coordinator saw.

**Failed attempt.** With records alone, a rule with no `for` still paged at the first beat, since a holder with no record was taken to be like those of another group.

**Test.** `tolerance-of-a-lone-service.test`.

**Cost.** Such a result is not usable while that server is missing, if its group could change it. After a put or a restart beside a missing server, it is not usable until that server's record comes. Relays are asked about that server for a `min` or a `max` of groups too.

An independent test on real processes showed that a missing server also becomes the only holder of a group that the others have since given up. So after a rollout, `count(max by (release) (x) > 1)` is not usable until that server returns or is retired.
