# One store of firings

A page that opened without the catalog used to live in five places, and [thirteen bugs](bugs/bug-5003-firings-without-rows-were-dropped.md) came of one or another forgetting it. Now a firing goes into `Firings`, by alert and group.
Two firings of a group merge to the first start, the last instant and the servers that both excuse.

## What empties it

- The group's page has ended over a beat later, and waited for every server that the firing heard. So an end keeps its row's list. Those lists have 2 MB, and an end whose list has had to go covers nothing.
- A copy of the catalog that was confirmed after the firing has it in the group's row, or in the overflow if there is no room. The word of witnesses confirms no row.
- Such a copy has deleted the alert, or has finished a restore without it.

Any other firing is written at its alert's next answer, even an unavailable one. It keeps its query's text, so an edit meanwhile counts as it would have for a row (`FiringRules`).

## Copies

A firing is *sent* once its write has stalled, its instant has gone unconfirmed for a beat, or its thread gives the alert up. Only then is it posted, saved, and told to the other threads and coordinators, so a healthy cluster exchanges nothing.

The first design had heartbeats name the alerts with stored firings, and peers presume a page for all their groups. That would have left healthy groups unknown beside any long-dead server. The firings themselves merge in any order,
so they are sent instead, whenever more than their date changes.

An alert with an unwritten firing or failure still stays with its thread (`Delegation`). The store no longer needs that, but the alert's wait and its unwritten failures do.

## Costs

- A coordinator that returns with an old firing reopens the page once, if the end excused a server that the firing had heard. That cannot be told from a culprit that died.
- A cut-off region renews every page that has fired there until it heals, and rewrites its file at each beat while one fires.
- A firing that is not yet sent is lost if its thread or process is. No page has been posted for it.

## What is not checked

`RandomFiringsTest` draws cuts, outages, snapshots, edits and restarts in the simulation, which has no sender and no file. A generated trial with real senders, whose only truth is what servers were fed and what Alertmanager got, has not been written.
