# Bug 955: a page without room stayed resolved while a server at fault was silent

Found in a review of the fixes of pages.

**How it showed.** The catalog had no room for an episode. Two servers were at fault, and only one coordinator heard the first, which then fell silent. The second recovered, and the other coordinator ended the page
before the first one's write was committed. The alert was unknown from then on, but its page never came back.

**The cause.** The fix of [403](bug-403-page-lost-with-its-server.md) sent such a page only once for each start of Alertmanager, and so took every end by another coordinator for a true one.
A coordinator also forgot the group as soon as the overflow had ended, although it was about to open that again.

**The fix.** A page that Alertmanager has lacked for 10 s is sent again if the overflow still stands for it. That is time enough for the catalog to follow a true end. A group is remembered for as long after the overflow's end.
A coordinator's own witnesses end no page by an answer that did not know of the overflow.

**The tests.** `OverflowRacesTest.aPageThatWasEndedInIgnoranceOfASilentServerStartsAgain` failed before, whether or not the end reached the catalog. That class also has random histories with sends at any moment.

**The cost.** The page may be resolved for about half a minute first. If other groups keep its slot open, a coordinator that missed the only report of a server's recovery starts a page that had rightly ended, until it hears that server.

**The attack** was not independent, with 3,000 of those histories, and found nothing more.
