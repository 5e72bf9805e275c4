# Bug 6200: a restored page keeps the excuses of its backup

Found by a second reading of the rules for pages. A server that a page excused when the backup was taken can return, be at fault and die before the restore. The restored page excuses it, and ends once the others are well.

**Mend.** A page from before a restore does not end while its condition holds with the last reports that are known, excused or not. A last report has no date, so it cannot be compared with the backup's.
To excuse nobody would hold such pages until every long-dead server was retired.

**Cost.** The reports of servers that died before the page can hold a restored page on a sum, until they are retired. If the relays have lost a report too, its server is still excused.

**Test.** `PagesWithoutRowsTest.aRestoredPageWaitsForAServerThatWasLastHeardAtFault`.
