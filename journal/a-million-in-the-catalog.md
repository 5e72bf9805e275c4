# The catalog of a million living servers

**Problem.** At a million servers, a start held the coordinator's thread for 6.5 s, and a beat's changes of the roster took it 65 to 80 ms. Reading the code showed something worse, which no one process can show:
about 500 changes a second each had an entry in the log, and all 16 coordinators then proposed to settle each one. A snapshot is due every 5,000 entries.

**Method.** `LargeCatalogTest` has a catalog of 1,000,000 servers and 50,000 queries. It starts a real coordinator on the snapshot, and replaces 300 servers a beat, each by two entries of its own.

    mvn -Dquick -pl coordinator/core -am test -Dtest='LargeCatalogTest#aStart*' -Dsurefire.failIfNoSpecifiedTests=false \
        -Dlarge.sources=1000000 -Dlarge.snapshot=$PWD/target/large -DargLine='-Xms6g -Xmx6g'

The first run makes the snapshot, so time the second. `#every*` gives the changes of the roster. It leaves out what a change costs a zone's evidence and plans.

These are single runs on three cores of a machine whose others were all busy.

| | before | after |
| --- | --- | --- |
| the longest turn of a start | 6,545 ms | 70 ms, which is the first, and loads classes |
| finding the queries' members | 6.5 s | 3.6 s |
| from the snapshot's bytes until every query is known | 15.9 s | 12.1 s |
| a beat's changes, once compiled: the catalog; the queries | 17 to 21 ms; 40 to 56 ms | 19 ms; 17 ms |

The last row is not like for like. The first harness kept four rosters in use and the second keeps two or three, as a coordinator does, and touches its heap first. That is most of the difference.

On eight cores of a quiet machine, three starts took 9.0 to 9.9 s from the snapshot's bytes, and their longest turns were 56 to 71 ms. With the JVM's start, the fetch and the log's tail, that misses the 10 s needed, and the turns miss 50 ms.
One run of changes took 38 to 49 ms in the beats sampled from the tenth on, and its four snapshots held the thread for 5 to 25 ms.

## What changed

- **Patient writes.** Claims wait for up to 250 ms to share an entry, once a burst of 20 entries is spent. Any other write takes them along. The first try paced them in `RosterUpdater`,
  where a zone that is waiting drops its further claims, and two tests of floods showed that.
- **Turns in settling.** A coordinator waits 40 ms for each active one with a lower id, up to four, and proposes at most ten times a second. Any of them still settles a change within a fifth of a second.
- **A start in turns of 10 ms** (`CatalogLoader`). Entries and confirmations wait behind the snapshot's queries, so nothing can be bounded from half a catalog. The coordinator does nothing else in those turns but send heartbeats,
  since its other work walks all terms whenever one is added. A running coordinator that is given a snapshot puts only the queries that changed.
- **Labels in one array,** and parts shared between neighbours in a snapshot. The catalog fell from 677 MB to 463 MB, which now includes its indexes. The stored bytes are the same.
- **Indexes follow the members that changed.** A put used to rebuild the index of every zone that had changed since the last put, and to walk all zones for their names.
- **A zone's size in memory is handed on** to its next version, as an upper bound that is at most a sixteenth too high. Measuring each changed zone took 45 ms a beat in a replay of 250,000 servers.
- **A snapshot shares the runs** in 251 parts that are copied when next changed.

The gains of the first two were not measured by themselves.

## Wrong guesses

- The first version of the shared reader gained nothing, because each member was given a reader of its own. The flight recorder showed almost no samples there, since it cannot sample inside `String.intern`. Samples of the stack did.
- The million members were taken to be most of the reading. Once they shared their parts they were a sixth, and parsing 50,000 queries with cold code was a third. That now runs side by side.

## Left

Declaring a metric marks every server as unchecked, in one step, and the marks are written on the thread if a snapshot falls due before they are cleared.
