# What clients' writes can make the catalog hold

**The problem.** ZooKeeper holds the log in memory. It was compacted every 5,000 entries, an entry may have 512 KiB, and
a refused put was logged whole. 25,000 puts of 16 KB filled a member's 512 MB heap.

| what could grow | its limit now |
| --- | --- |
| refused puts | A put that names an unknown metric or does not fit is refused before the log. Only its key is logged. |
| the log | It is compacted after 8 MiB, plus 32 bytes a source, or 5,000 entries. |
| a log that is never compacted | The snapshot was skipped if its entry came back late or twice, as under load. It no longer is. |
| entries kept behind a snapshot | 128, but no more than 2 MiB. They could be 64 MiB. |
| ZooKeeper's last 500 transactions, which it keeps in memory | An entry takes no more clients' writes after 48 KiB. |
| remembered outcomes | Still 100,000, but without their text, which could list every metric. |
| the snapshot | Queries' text counts towards [their cost](query-admission.md). Metrics were already limited to 256. |
| puts that wait at a coordinator | 4 Mi characters, and then 503. |

**Why log a refusal at all?** A client's first try may be waiting in a paused coordinator while its retry is refused by
another. Unless the key is used up, the first try could take effect after the client was told that nothing changed.

## Numbers

`leeway up --sources 300`, then `testing/tools/catalog-flood.py 7400 refused 25000`, or `churn` for puts that are accepted and
replace one another. The catalog's live heap is by `jcmd PID GC.class_histogram`. One run each.

| 25,000 puts of 16 KB | | failed with 503 | heap | disk |
| --- | --- | --- | --- | --- |
| refused | before | 768 | 499 MB | 1,014 MB |
| refused | after | 0 | 9 MB | 3 MB |
| accepted | before | 640 | 493 MB | 1,146 MB |
| accepted | after | 0 | 92 MB | 180 MB |

ZooKeeper's own files were already purged. They were large because each of its snapshots held the whole log.

**Left open.** A client that writes 100,000 times pushes out other clients' remembered keys. Enrolments are not held to
48 KiB an entry, since that would slow a cold start.
