# Bug 6034: Prometheus's API dropped `Retry-After`

**Found by** an independent test of the clients.

**Symptom.** While queries were shed, a new question got a 503 with no such header.

**Cause.** That API words its own refusals, and left the wait out.

**Mend.** Both APIs set it by one method.

**Cost.** None.

**Test.** `PrometheusRoutesTest.aBusyClusterSaysWhenToRetry`.
