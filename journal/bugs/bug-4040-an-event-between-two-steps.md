# Bug 4040: a rule's long sum of rates left out an event that fell between two steps

**Symptom.** Of 100 counters that each rose once, at successive beats, a rewritten rule on `sum by (k) (increase(failures[16m]))` paged for 99.

**Cause.** Steps are at beats, so they are 59.4 or 61.2 s apart, and a rate ends at its input's latest sample. Rates over a minute therefore left some time out, and had some twice.

**Mend.** Each step is a rate over two steps. That is also the shortest window that the manual allows for an OTLP sender's usual minute. It costs half a minute of lag, and as much more of a server that leaves.
A lone event can still count for a half more or less, which is why bug 4041 has a mend of its own. `LongRatesTest` has the case.
