# Bug 117: `apply --prune` on an empty file deleted every query

Found by the review of membership and operations that examined bbc28c73.

**How it showed.** A template failed and left an empty file. The command deleted every query and alert, and exited with 0.

**Cause.** Nothing told an empty file from a wish to have no queries.

**Fix.** A file with no queries prunes none without `--force`, and likewise for metrics. The refusal comes before any write. A dry run still shows the difference.

**The attack.** An empty file, one with only a comment, and one with only the heading `[queries]` were all refused, and deleted nothing. A file that is cut off between two queries cannot be told from one that is meant so.

**Cost.** None.

**Tests.** `ApplyCommandTest.anEmptyFilePrunesNothingUnlessForced`.
