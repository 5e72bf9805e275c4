# Bug 219: the Prometheus query API showed groups that an answer had dropped

Found by the review of links that examined bbc28c73.

**How it showed.** `topk(1, ...)` had two leaders, and a group of a clear alert was firing and then unknown for five minutes.

**Cause.** A track that had stopped was taken for a query that had gone quiet.

**Fix.** Each answer ends the points of its query's previous groups and leaders at its own timestamp. Marks of their own in the ring were tried first, but groups that change at every beat then took room from steady tracks.

**The attack.** The original case was run again. A review of answers that replace one of the same instant, of tracks that leave the ring, and of deleted queries found nothing.

**Cost.** Four more bytes for each point, so the history reaches 5% less far back.

**Tests.** `AlertsAndRankingsTest.aGroupEndsWithTheFirstAnswerThatLacksIt`.
