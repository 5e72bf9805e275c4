# Bug 1653: one relabelled server makes a ratio unusable for a whole window

**Open.** If only one side of a ratio tests a label that a server changes, the ratio is not usable until that window has filled again, whatever its tolerance. Put the server in maintenance for one window when you relabel it.

Found in a replay; see [windows through changes](../windows-through-changes.md).

**Cause.** The server keeps one term's window and must fill the other's. `reported` must be over one set of servers, and a tally cannot give one member back.

**Rejected attempt.** Each side's expression was given the other's, made empty, so that a server is missing from both or neither. The test then passed. But every ratio of windows, such as errors over requests, became two new and larger expressions, which no other query could share. Stored rules that share a divisor would need more of their token's expressions than they were admitted with. Plans that tell relays which subjects belong together were not tried.

**Test.** `RelabelledRatioTest`, which is expected to fail.

**Weighed, and not built.** A last report cannot stand in, since the server is not missing from the other side, and a last report is never evidence. The answer is true, and says that it is not usable.

A correct `reported` needs the odd server's own value in the terms that have it, to take it out. These ways to get that were weighed later, and none was built.

| way | why not |
| --- | --- |
| The relay sends it with the server's last report. | It changes at every beat. Each server that is warming up would send about 3 kB a beat to every coordinator. |
| The coordinator that answers asks for it, as it does for a page's series. | It is the best of these, and costs nothing while all terms agree. But it needs a round trip through the zone's owner within the beat, and a subtraction from a sum in the trusted code. It does nothing for a `max`. |
| The catalog sets the server aside from all the query's terms. | That is a write for each query and server, and takes two beats. |
