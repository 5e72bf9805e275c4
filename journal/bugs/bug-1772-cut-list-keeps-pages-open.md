# Bug 1772: while over 100 series held an alert, none of its pages could end

Found by an independent test of alerts and pages.

**How it showed.** Pages outlasted their servers' recovery, retirement and maintenance. Of 250 dead hosts, those that came back kept their pages.

**Cause.** A group that was not listed had the condition of all unlisted groups, which is unknown while the list is cut.

**Fix.** `OwnServers` ends such a page if the instant's roster lacks its server, or if that server's own report of the instant lacks the series. A recalled value now has its instant.

**Test.** `PagesEndOnEvidenceTest.pagesEndWhileOtherSeriesFillTheList` and `aHostThatReturnsLosesItsPageWhileOverAHundredStayDead`.

**Cost.** A recall at each beat for the servers of unlisted pages. Beyond 500 rows they take turns of four beats. Agents are sent nothing.
