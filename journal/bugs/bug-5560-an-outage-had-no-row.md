# Bugs 5560 and 5604: the list of transitions hid an outage of all coordinators

Found by an independent test of a user's first week, and one of the console.

**How it showed.** After 40 s without any coordinator, `leeway history --since 10m` and the console's History showed each query as bounded throughout. A span before the cluster existed, or a misspelt id, read "None in this span".

**Cause.** Only one query's history had gaps, and `/v1/transitions` had none.

**Mend.** `/v1/transitions` gives the spans in which none of its queries has a record, and both readers list them. `RecordSearch` finds them in the stored answers, so nothing new is stored and earlier releases' history has them too. A row of its own for each beat was the other option, but all that was stored before it would have read as an outage.

**Test.** `TimelineTest`, `HistoryCommandTest`, and "the history shows an outage" in the browser.

**Cost.** Each read of transitions also reads one query's answers of the span. Around an outage it reads other queries, for a twentieth of a read's budget on each shelf, and then calls the rest a gap.
