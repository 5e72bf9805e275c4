# Bug 2001: frequent changes of a Java watch starved its other queries

Found by an independent test of the clients.

**How it showed.** While a program kept adding queries to a large watch, some that it already had got no answers.

**Cause.** Each change opened a stream that replaced the last before that had sent its first answers.

**Fix.** A change waits until the current stream has answered every query, or has brought no new one between two heartbeats.

**Test.** `WatchTest.frequentChangesLetEachStreamDeliverItsFirstAnswers`.

**Cost.** A change that follows another can wait for two heartbeats.
