# Bug 1653: one relabelled server makes a ratio unusable for a whole window

**Open.** If only one side of a ratio tests a label that a server changes, the ratio is not usable until that window has filled again, whatever its tolerance. Put the server in maintenance for one window when you relabel it.

Found in a replay; see [windows through changes](../windows-through-changes.md).

**Cause.** The server keeps one term's window and must fill the other's. `reported` must be over one set of servers, and a tally cannot give one member back.

**Test.** `RelabelledRatioTest`, which is expected to fail. A fix needs plans that tell relays which subjects belong together, and was not tried.
