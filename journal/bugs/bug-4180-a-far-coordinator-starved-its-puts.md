# Bug 4180: a coordinator far from the catalog admitted hardly any put

**Mended.** It was most of bug 3961, found by [60,000 servers on 23 machines](../a-thousand-small-machines.md#a-rehearsal-with-threads-and-regions).

**Cause.** A put of series was paced on arrival, and again after a round trip to the catalog. It had to meet the idle end of a beat both times, and long links shorten that end.
What did pass was applied during the next beat's answers, and could make them late.

**Fix.** A new query is paced once. It has the idle time only if it will be done within it, and otherwise [draws on a steady share](../load-over-long-links.md#puts) (`PutCredit`).

**Tests.** `OverloadTest.overLongLinksAThirdOfHeadroomAdmitsPuts`, `OverloadTest.overLongLinksDearPutsMakeNoAnswerLate`, `SpareTimeTest` and `PutCreditTest`.
