# Bug 6359: the bench lacked two of the release's new settings

Found by `JvmOptionsTest`. Mends had given the relay's service a heap of 1 GB, and coordinators more patience with the collector's lock.

**Mend.** The bench gives its servers the same.
