# Bug 1757: with partial windows, `reported` included servers that were named as missing

Found by a recording of clients' requests under faults.

**How it showed.** A new query's first answers gave `reported` 63 with two servers missing, where the others added up to 15.

**Cause.** The count of partial windows is a second term, which an agent may evaluate later. A formula of one term was always taken to agree with it.

**Fix.** There is no `reported` while such a count lacks a server that the value has. `partial` is at most the number that reported.

**Test.** `LateCountTest`.

**Cost.** Such a query may become usable a beat later.
