# Bug 6200: a restored page keeps the excuses of its backup

Found by a second reading of the rules for pages. *Open.* A server that a page excused when the backup was taken can return, be at fault and die before the restore. The restored page excuses it, and ends once the others are well.

**A fix to try.** Withdraw the excuse of a server whose last report is later than `Origin.savedAtUs`. To excuse nobody after a restore would hold such pages until every long-dead server was retired.

**Test.** `PagesWithoutRowsTest.aRestoredPageWaitsForAServerThatWasLastHeardAtFault` is expected to fail.
