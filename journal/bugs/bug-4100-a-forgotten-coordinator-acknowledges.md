# Bug 4100: a coordinator that was forgotten while it ran acknowledged a write

**How it showed.** This broke `Durability` at fb4b3ceaa. A query was put and acknowledged, and a listing that began afterwards lacked it.

    ./leeway simulate --seed 32 --hardship CHURN,CUT_REGIONS,LONG_FAULTS

**Cause.** A coordinator was forgotten while it was only cut off, which the guarantees assume that no operator does. It took the write while its own copy still listed it, and read of its forgetting on the way to the write's outcome.
The others were by then cut off from the catalog, and agreed among themselves without asking it. Whether a coordinator may acknowledge was tested only before the write.

**Fix.** It is tested again once the write is applied, and the client is otherwise told `uncertain`. The assumption stays, since a forgotten coordinator that never reads of it can still answer by its old copy.

**Test.** `ForgottenCoordinatorTest`. The planted bug `A_NEW_COORDINATOR_ACKNOWLEDGES_AT_ONCE` now takes away both tests, since either catches it.
