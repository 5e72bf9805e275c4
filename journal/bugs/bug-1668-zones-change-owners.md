# Bug 1668: zones kept changing owners on noisy data

**Open.** With noisy data over long links, zones kept changing owners in two replays of 60,000 servers. That has not been traced, and no remedy is known.

Found by a review of the documents and the journal. [traffic-ceiling](../traffic-ceiling.md) has what is known of it.

**Test.** No short test is known to show it, and none can be aimed at a cause that is not known. It was not reported of the replays of 6,000 servers. A replay with `--planet --profile white_noise --sources 60000 --seed 3102` did.
