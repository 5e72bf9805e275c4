# Bug 1142: a check of the audit compares backups that now hold episodes

Found by the independent check of the promises, with real processes.

This was a fault of the check, and not of Leeway.

**How it shows.** `refused_attacks_change_nothing` failed in the attacks of seeds 9308 and 9315. It compares two backups, which hold open episodes since [bug 1031](../README.md#bugs), and alerts had fired between them.

**Fix.** Episodes are held to the answers that clients received. One that both backups have must be the same in each. One that is new needs an answer in which its group fired at that very instant, and one that has gone needs a later answer in which it was clear.
Only the episodes of queries that other clients rewrite are passed over, as those queries always were. Every other part must still be equal. That now includes a part that only the second backup has, such as a first maintenance window, which the old check overlooked.

**Test.** The alerts' answers and the backups of both records were judged again, with no breach, and the forgery (a changed lease) was noticed in each. So were five made by hand: episodes that were wiped, moved in time, given an excused member or invented, and a new maintenance window.
