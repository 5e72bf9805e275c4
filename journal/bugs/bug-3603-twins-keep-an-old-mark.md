# Bug 3603: twins keep the mark of a range that has been widened

**Open.** If two agents with one id were heard outside a metric's range, and the range is then widened to hold them, their queries stay open on that side while both run. The answers are true. Stop one of them.

Found by `OwnRanges`, in `leeway simulate --seed 7050085 --hardship DELETED_METRICS,CHANGING_RANGES,CHANGING_SETTINGS,MOVED_SERVERS`.

**Cause.** A relay listed the joining runs as above the range of its session, which a new declaration had already replaced. Their record took that mark. Only a measured value clears a mark, and twins have none.

**Not tried.** To clear it when every run of the id is listed as heard within the present range. The check allows the same open end for a server that had enrolled under the old range, and was not widened to allow this one.

**Test.** `JoiningTwinsRangeTest` is expected to fail.
