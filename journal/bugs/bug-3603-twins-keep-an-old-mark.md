# Bug 3603: twins keep the mark of a range that has been widened

If two agents with one id were heard outside a metric's range, and the range was then widened to hold them, their queries stayed open on that side while both ran. The answers were true.

Found by `OwnRanges`, in `leeway simulate --seed 7050085 --hardship DELETED_METRICS,CHANGING_RANGES,CHANGING_SETTINGS,MOVED_SERVERS`.

**Cause.** A relay listed the joining runs as above the range of its session, which a new declaration had already replaced. Their record took that mark. Only a measured value clears a mark, and twins have none.

**Fix.** A relay already compares every report of a twin with the range, and keeps any that was outside among the outliers. So a twin whose value has been compared and is not among them clears its mark, as a measured source does.

**Test.** `JoiningTwinsRangeTest`, which also has one twin inside the range beside one outside.
