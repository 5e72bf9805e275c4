# Bug 2100: a selection of `leeway_query_*` can go back a beat between coordinators

**Open.** Polls of `leeway_query_*` that alternate between coordinators can go back by a beat. Send them to one, or read
`/v1/queries/ID/answer`.

Found by an independent test of the API.

**How it showed.** Read at two coordinators 40 ms apart, in turn, `leeway_query_timestamp_seconds` went back in 67 of 7,702 reads.

**Cause.** A selection reads the history as it is, and does not wait for the present beat's answer.

**Fix.** None has been tried. That of [bug 2065](bug-2065-question-goes-back.md) covers only questions.

**Test.** It has none yet.
