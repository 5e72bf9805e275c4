# Bug 6360: a write that was made before its page was sent lacks the page's number

Found by a second reading of the mend of [6358](bug-6358-a-page-changed-its-number-with-its-row.md).

**Cause.** A row's write is made before the page is sent without it, or by a coordinator that has not heard of that, so it carries no number. If it commits once the earlier end is settled, the row loses the label `leeway_page`. The page is posted again, and its first copy is ended.

By the same reading, a page whose server is relabelled before its row is written keeps a number that it does not need.

**Mend.** The write carries the number under which its page would be sent, and the page is never sent under a lower one. Such a page may have the label although the earlier end has since been settled, which does no harm.

**Test.** `PagesWithoutRowsTest.aPageKeepsItsNumberThoughItsFirstWriteCommitsLate`.
