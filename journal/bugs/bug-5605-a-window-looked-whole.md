# Bugs 5605 and 5606: the console showed a window as whole, and as having no servers

Found by an independent test of the console.

**How it showed.** A day's maximum over 20 s of steps was "bounded" in a group, on a board and in the list, with nothing of the unseen time (5605). Every subquery had "0 of 0" servers, matched "no server", and was told to add a tolerance that it had (5606).

**Cause.** Only the whole answer's headline read `window`. A subquery's members are those of its steps, and the explanation counted only its own terms.

**Mend.** The unseen share goes with the status, wherever that is drawn, and times are rounded down. The explanation counts the members of the windows' terms, and an answer with no members of its own gives no count.

**Test.** "a window's unseen time" in the browser.

**Cost.** A group shows the share of the group that lacks most. The history does not keep the share, and its page says so.
