# Bug 2060: an autoscaler's poll left out a silent site

Found by an independent test of the API.

**How it showed.** With one site silent, `leeway_query_usable_hi{query="backlog",name="mail"}` was a success with 30 of 5,050.

**Cause.** A silent site's groups are not listed, so no series that the selector passed was unusable.

**Fix.** The history keeps which groups an answer may lack, and the poll fails if one of them could pass its selector.

**Test.** `AlertsAndRankingsTest.anEndIsRefusedIfAGroupThatTheAnswerLacksCouldBeSelected`.

**Cost.** None.
