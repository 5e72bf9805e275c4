# Bug 5552: the values of a deleted query could not be read

Found by an independent test of a new user's first week.

**How it showed.** After the incident guide's `query rm`, `leeway history incident --values` said to register the query.

**Cause.** The endpoint required the query before it read the history.

**Mend.** It refuses only an id that has neither a query nor a record in the span.

**Test.** `HistoryApiTest.aNewCoordinatorTellsOfAnIncidentThatARestartedOneSaw`.

**Cost.** A misspelt id costs a read.
