# Bug 5554: a deploy of an OTLP application blinded the autoscaler

Found by an independent test that followed the guides. Three applications were restarted two windows apart, each under a new `service.instance.id`. All three servers ended up missing.

**Cause.** The old sender stayed unknown until `forget_after`, though it had closed its connection and had a successor.

**Fix.** Such a sender is forgotten after `max_silence`, in which a live one would have pushed again. Its successor must have started no earlier than `max_silence` before its last collection, so a sibling of long standing is none.

To forget it at the close would drop a live process that reconnects while a sibling starts.

**Cost.** The server is still missing for `max_silence` and a window. With `unique_resources` a closed connection means nothing, so the old wait stays.

**Test.** `OtlpSendersTest.aProcessThatHasClosedAndHasASuccessorIsGivenUpAfterMaxSilence`.
