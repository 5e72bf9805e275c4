# Values are numbered keys and rows of primitive arrays

A beat of 60,000 servers with labelled series has 313,000 subjects and 6.65 million cells. With an object for each, at each stage, relays and
coordinators took 13 cores and allocated 13 GB a second, where a prototype in flat arrays took 0.13 cores.
[The architecture](../docs/architecture.md#how-values-are-held) has the types that replace those objects.
