# Bug 2100: a selection of `leeway_query_*` went back a beat between coordinators

Found by an independent test of the API.

**How it showed.** Read at two coordinators 40 ms apart, in turn, `leeway_query_timestamp_seconds` went back in 67 of 7,702 reads.

**Cause.** A selection read the history as it was, though another coordinator might have had the present beat's answers.

**Fix.** It waits until the present beat has closed.

**Test.** `ReadOrderTest.aSelectionOfAnswersWaitsForThePresentBeat`.

**Cost.** A selection that comes between a beat and its answers waits for them.
