"""Makes a record: the cluster, its load and its faults. Nothing here judges."""
