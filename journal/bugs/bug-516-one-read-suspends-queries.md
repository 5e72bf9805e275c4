# Bug 516: one read suspended queries for other coordinators, which blamed healthy servers

Found by the review of links that examined bbc28c73.

**How it showed.** With seven coordinators, one read of all queries at one of them made it suspend seven. The others answered five of those `source_silent`, and some stayed so for over ten minutes.

**Cause.** Each coordinator measures only what it answers. The one that suspended a query released its terms, and so stopped summarising its zones for its peers. The measurements of queries that it no longer answered stayed charged.

**Fix.** In a cluster that shares its queries, one that is too slow to evaluate here keeps its terms. Its measurements are forgotten when it is no longer answered here.

**Test.** `SharedSuspensionTest`.

**Cost.** Summarising such a query still takes time. A coordinator that is asked for more than a token's share of time answers that token's newest queries `too_slow` for as long as it is asked, while others may not.

**Attack.** The script is clean, and a review of the change found nothing.
