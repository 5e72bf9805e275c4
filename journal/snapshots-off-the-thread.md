# Snapshots are encoded and decoded off the coordinator's thread

**Problem.** At a million servers a snapshot held a coordinator's one thread for longer than a beat, and a start took over 15 s.

**Method.** A `CatalogReplica` with 1,000,000 recorded runs and 50,000 queries from `bench generate --seed 5` gave a snapshot of 139 MB. A new process read it, put its queries in a `TermRegistry`, and made three snapshots.
It had three cores of a machine whose others were all busy, so the times are about twice those of a quiet one. There was one run before, and three after.

| on the thread | before | after |
| --- | --- | --- |
| making a snapshot | 1.8 to 3.7 s | 16 to 34 ms in seven of nine; 87 and 197 ms in the others |
| reading it | 11.9 s | none; 4.9 to 6.8 s on another thread |
| finding the queries' members | 8.9 s | 5.0 to 5.8 s |

- **Writing.** Rosters and queries are immutable, so `SnapshotDraft` keeps references to them. The runs are an open hash map, whose clone is a few array copies. The bytes are the same as before.
- **Searching.** `pool="p7", region="eu"` visited the 900 zones that have the pool, and looked up two maps in each. The index now holds each zone's members, so a selector of equalities visits no zone.

**A wrong guess.** The profiler showed little of the reading, so `String.intern` was suspected. A cache in front of it (4f696816) gained nothing: 6.7 s against 6.8. Samples of the stack showed allocation, spread evenly.

**Left,** and taken up in [a million in the catalog](a-million-in-the-catalog.md). The queries are still put in one step of 5 s. A record has a `TreeMap` of labels, which makes the catalog 675 MB, and a snapshot spells every label in full.
