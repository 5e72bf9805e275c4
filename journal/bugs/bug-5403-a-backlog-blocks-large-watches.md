# Bug 5403: one token's backlog kept others from opening a large watch

Found by an independent test of the API's callers.

**How it showed.** A token kept 80 checks waiting, and opened watches of 2,000 ids. Another token's watch of 2,000 ids had no answer in 30 s.

**Cause.** A large watch held the only slot for such watches while it waited for its own token's turn.

**Mend.** Each token has its own slot. The workers and the coordinator's thread are still shared in turns.
Backups and explanations had the same mistake, and their slots must stay shared. They now take one only once their token's turn has come.

**Test.** `PacedQueueTest.workThatWaitsForItsTokensTurnKeepsNoOtherTokenFromItsSlot` is of backups and explanations. Only the run on real processes shows it of watches.

**Cost.** Each token may hold one parsed list of ids. While a token's backup waits for the slot, its other costly requests wait too.
