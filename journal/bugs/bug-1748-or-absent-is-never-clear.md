# Bug 1748: `up == 0 or absent(up)` was never clear

Found by an independent test of pages.

**How it showed.** Without `allow no series`, the alert was unknown while all was well, so its page never ended.

**Cause.** Agents report only the series that pass a condition. Inside a larger formula, a term with none was taken for a misspelt metric.

**Fix.** `Terms.add` gives such a term the count of judged series that a lone condition already had.

**Test.** `condition-beside-the-fleet.test`.

**Cost.** One more term for each such condition, in alerts without `allow no series`.
