# Coordinators read Alertmanager back

**The problem.** Alertmanager obeys the last request, and the senders went only by what they had posted. A late start revived its page until the end was next repeated, which could be 7 minutes, and for a day after the last repeat ([bug 1614](bugs/bug-1614-held-start-revives-a-page.md)).
Restarted coordinators all posted pages that were about to end ([bug 2805](bugs/bug-2805-ended-page-returns-after-a-restart.md)).

| option | result |
| --- | --- |
| One elected sender. | Not built. It could not page from both sides of a cut, and a paused one would still post late. |
| Repeat ends for longer. | Each repeat is two writes to the catalog, and nearly all are needless. Any limit leaves a day's page. |
| **Read every 15 s, and mend the difference.** | A revived page lasts 15 s at most, and an ordinary end is sent once where it was sent seven times or more. |

The catalog is still the only memory of what is firing, unlike in [the first design](alertmanager.md). A reading can only cause an end to be sent again, put off a post, or end a page that nobody owns. The repeats stay for an Alertmanager that cannot be read.

The read has a thread of its own. On the sender's thread, a proxy that lets reads hang would have delayed pages by 10 s in every 25.

**A page with no row** was to be ended if it had this cluster's labels, nobody had renewed it for a minute, and its group was clear or its rule gone. That would have ended the pages of a second cluster that has the same labels and one more, a minute after its coordinators stopped. So its link must also lead to this cluster's console.
Two more guards came from asking what a restore does. A catalog with no alerts ends nothing, and no page ends while a server that it names is missing. A restored catalog that has other alerts and lacks this one does end it.

The plan also had a coordinator post no closing page before its first read. That is not enough for 2805, since the read then finds the page and the post follows. A coordinator instead leaves any older page that Alertmanager has for 15 s, by when it has been decided. Its annotations are that much later.

**What no read mends** is the time until the next one, and a copy of an end. The search for a design that does better found only [the three that were known](bugs/bug-405-expired-verdicts.md#why-the-rest-cannot-be-mended), and one more: a silence for each ended page. That would hide its relapse too.

**An independent test** found that the console's address [does not tell two clusters apart](bugs/bug-3200-cluster-ends-anothers-pages.md), since it is loopback by default. The link now has a hash of the cluster's labels too.
