# What a client with a valid token can cost

**Problem.** A review ran a coordinator out of memory with 61 `explain` calls on a read token. We then read every endpoint for
what it keeps and what it makes the two shared threads do, and wrote each finding as an attack in `HostileClient`.

    mvn -Dquick -pl coordinator/server -am verify -Dit.test=HostileClientIT -Dfailsafe.failIfNoSpecifiedTests=false

It has 8,000 sources, TLS and tokens. A bystander must get every beat bounded, and no attack may add 32 MiB to the live heap.

| attack | at fa388a0 | cause | change |
| --- | --- | --- | --- |
| 300 refused puts with made-up labels | 140 MB kept | an index for each name, in each zone and in the roster | absent labels share one index |
| 2,000 puts of `id!="..."` under one query id | 64 MB kept | 10,000 slices cached in each zone, of any size | the cache is weak |
| 32 explanations with a costly pattern | 34 s between two of the bystander's answers, in a run with all these attacks | the search came before the limit on explanations, and was then made three more times | costly questions take turns; a zone remembers its last 32 patterns |
| 4 watches of 131,072 ids with one hash code | the API's thread was still in `Set.copyOf` after two minutes | quadratic probing | `HashSet`, on a worker |

Found by reading: the history's index grew to one entry for each point; one token could take every watch and every worker; made-up
watched ids were looked up in every round; a 6 MiB body could be a tree of two million objects; `match[]` could be given 1,000 times.

## Taking turns

| option | outcome |
| --- | --- |
| a rate limit for each endpoint | Not built. The same request takes microseconds on one fleet and a second on another, so no rate fits both. |
| one queue, in which tokens take turns, and a pause of nine times what each question took | **Chosen** (`FairQueue`, `CoordinatorGateway.askCostly`). It needs no model of cost, and a flood is refused only for its own token. |

**A wrong guess:** that turns were enough. The bystander still lost an answer, because one explanation ran its pattern four times
and only the first was timed. Hence the patterns that a zone remembers.

**The price.** A token's puts with `by` or a pattern are spaced at ten times their search, and its explanations run one at a time,
at most four a second. Clients that share a token, and all clients of a cluster without security, share one turn.

**Two later failures of the same test.** On a crowded machine the last of the 32 costly explanations waited for longer than the 120 s after which an idle
connection is closed, and got no reply at all. Work that has waited 20 s for its turn is now refused with a 503, and is not done. And once undeclared metrics
were allowed, the 25,000 long puts were accepted, and left 81 MB in [the catalog's log](catalog-growth.md). A value too long for any server's label is now refused.

**Since changed:** [all puts of a token take turns, and the long pause is that token's alone](time-budgets.md).

**Left.** One search is not divided, so a pattern at the limit of cost can still delay a beat on a large fleet. Plain puts and deletes,
connections, waiting fresh reads and unread replies are limited in all, and not for each token.

## Restoring the largest cluster

A body of 55 MiB was hung up on because it counted against the memory for slow clients, and was itself the slowest. One large body or reply is now
exempt. The documented 96 MiB was too little anyway: 1,000,000 sources with six labels, in 4,256 zones, and 50,000 queries make 152 MiB.
The limit is now an eighth of the heap, and the body is parsed from its chunks without a copy. With three coordinators of 2 GB and one catalog
member, `leeway restore` took 20 s and `leeway backup` from another coordinator 5 s, and the two files had the same content. No relays were running.
