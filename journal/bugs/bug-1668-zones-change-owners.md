# Bug 1668: zones kept changing owners on noisy data

**Open.** With noisy data over long links, zones kept changing owners in two replays of 60,000 servers. That has not been traced, and no remedy is known.

Found by a review of the documents and the journal. [traffic-ceiling](../traffic-ceiling.md) has what is known of it.

**Test.** No small test is known to show it. A replay with `--planet --profile white_noise --sources 60000 --seed 3102` did.
