# Bug 4020: each evaluator logged every write again

**Mended.** Found in a run of 60,000 servers, where a coordinator logged 32,799 lines for 6,700 writes.

**Cause.** The catalog logs a client's write as it applies it, and each evaluator has a copy of the catalog.

**Fix.** Only the coordinator's own copy logs.

**Test.** `WriteLoggingTest`.
