# Bug 3201: a loss had to be accepted twice

Found by an independent test of [relays as witnesses](../relays-as-witnesses.md), with real processes.

**How it showed.** A host was rolled back, and its loss accepted. It was then rolled back to the same snapshot again. After `accept-loss` the catalog served for a second, was marked again, and served nothing until a second `accept-loss`.

**Cause.** Disks that are older than a loss count the next one [by the date](bug-118-accepted-loss-has-no-end.md), so both losses of that day had one number. The witness's position then still bound the catalog. A coordinator's own `state_dir` did the same.

**Fix.** A mark records the most losses of any history that its setter knew of, and an accepted loss goes beyond that. Nothing changes unless the disks are older than a loss of the same day.

**Test.** `RollbackTest.disksThatAreOlderThanTodaysLossServeOnceOneMoreIsAccepted`.
