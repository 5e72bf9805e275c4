# The timeline

## The problem

A coordinator kept its answers in 40 MiB of memory, which was three minutes of 5,000 queries, and a restart erased them. With shared queries it had only those that it
had been asked for. So nobody could explain yesterday's incident, and a Grafana panel made its coordinator answer every query. The aim was 35 days, at 6,000 queries
with 17,000 groups, in under 0.3 cores, 20 GB and 0.5% of streaming, with a graph of 30 days and 20 groups in 200 ms. No beat was to wait for a disk.

## An embedded store, or plain files

Each was given 600 beats of 6,000 rows, one in seven with 21 intervals, and synced once a beat. Then one query's 600 rows were read. There were two runs of each,
on a busy machine, with a script that was not kept. No store was tuned.

| store | cores | written | on disk | read | jar |
| --- | --- | --- | --- | --- | --- |
| logs that are sealed as sorted tables, with DEFLATE | 0.015, 0.017 | 914 MB | 308 MB | 1.6, 1.8 ms | none |
| RocksDB 9.7, with LZ4 | 0.015, 0.017 | 1,320 MB | 345 MB | 1.0, 1.2 ms | 71 MB |
| SQLite 3.47, with WAL and an index on query and time | 0.075, 0.077 | 30,220 MB | 801 MB | 2.5, 3.0 ms | 14 MB |

SQLite rewrites a page of its index for every query at every beat. RocksDB is as cheap as the files, and reads faster. **The files were chosen for other reasons than speed,**
at a price of about 1,100 lines in `server.store`:

- A fault in native code ends the process, and with it the answers. The history must cost only history.
- Deleting by age is deleting a file, and sealing a log is the moment at which each query's rows are in order for summing up.
- The jar would more than double the libraries of the package, which are 53 MB.

No file is mapped. A thread that waits for a page cannot reach a safepoint, so a slow disk would stop every thread at the next collection.

The first plan was one file an hour. An hour of beats is 12 million rows, whose index would take 290 MB of heap, and 30 days would be 720 files to look in.
So a log of beats lasts two minutes, one of minutes an hour, and one of hours a day.

## Summaries

| option | why not, or why |
| --- | --- |
| Add up each minute and hour in memory. | A crash loses the hour, and an answer that replaces another for its instant cannot be taken back out. |
| **Make them from a log as it is sealed.** | Nothing is only in memory. A read sums up the newest rows with the same code. |
| One point for each minute or hour. | One widened beat with an open interval makes the whole hour open. |
| One point for each run of like answers. | A query that flaps has 2,000 points an hour, so nothing is saved. |
| Those runs, merged down to a fixed number. | By estimate, 11 GB of minutes at three points each if everything flaps. |
| **Those runs, of which short neighbours are mixed.** | A lone bad beat is exact, and a query that flaps has one point. |

A mixed point's interval is opened if any of its time had none. Its usable part is given apart, since otherwise a living fleet's month would be blank.

## Reading

The design had every read ask every coordinator for everything. Instead a read is a set of instants, which shrinks as memory, the disk and then the peers are tried.
So a small cluster's reads send nothing while all is well, and a read of the present needs neither disk nor peer.

**A wrong first version** asked the peers only for the times with no row. A coordinator that had been cut off then gave its own `unavailable` for a time in which another
had bounded answers. Now only a usable answer ends the search.

Replies go over links of their own, since a megabyte ahead of a partial would delay a beat. Their accepting end is still on the coordinator's thread, which copies the
bytes and encrypts them. A reply is at most 8 MiB. In a script that sent twelve such replies over real links with TLS, the first took 97 ms of that thread and the others 13 to 33,
in turns of at most 31 ms. So one makes no answer late, but nothing limited their rate. They are now paced at 16 MiB a second, which is about a twentieth of the thread.

Retention counts the periods that have files, and reads no clock. By age, one wrong date would erase the month.

Copies are pushed from a queue in memory. At first nothing sent them again, which was [bug 3641](bugs/bug-3641-copies-were-sent-only-once.md).

## What it costs

    java -cp 'cli/target/lib/*:coordinator/server/target/test-classes' io.leeway.server.timeline.TimelineLoad /tmp/load beats

This gives one timeline 65 minutes of made-up answers to all 6,000 queries, and divides each thread's processor time by that span. Sizes are scaled to the time that each kind is kept.

| | |
| --- | --- |
| the caller, which is the API's loop | 0.0002 cores |
| recording, writing, and sealing | 0.010, 0.003 and 0.017 cores |
| beats, minutes, hours and transitions | 1.7, 2.0, 1.4 and 0.5 GB |
| copies to the peer | 320 bytes a second, in at most one message and its reply every 2 s besides the hours |

On real answers it is more. With 60,000 living servers of series on 17 machines, at `fe423095f`, the timeline's threads took 0.040 to 0.045 cores on each of four coordinators,
by the kernel's count over the last 170 s. They shared the queries, and were overloaded for much of it. A third of the recording went on transitions. No run was long enough to show the disk's real size.

Streaming 60,000 servers is 300,000 messages a second, so the copies are under 0.001% of it. The thread that answers does nothing new: it already handed each batch to the API's loop.


Reads were timed on three real coordinators, of which one held the folder that `TimelineLoad FOLDER month` makes: 35 days of hours for all 6,000 queries. They shared three cores
of a machine with a load of about 60. These are the medians of two runs, mostly of 5 to 21 requests, through a coordinator that had to ask the holder.

| read | ms |
| --- | --- |
| `query_range`, 30 days of 20 groups, by the hour | 77, 98 |
| the same by the half hour, which is 28,800 values | 158, 80 |
| that, with the tables dropped from the page cache | 105, 108 |
| that, through `promtool` | 171, 173 |
| `query_range`, 5 minutes of one series | 13, 15 |
| `query`, one series now | 7, 7 |
| `query`, 23,000 series ten days ago | 506, 435 |
| `/history`, 35 days of one group by the hour | 40, 50 |
| that, through the Python client | 45, 54 |
| that, through `leeway history`. `leeway query list` took as long | 1,540, 1,680 |
| `/v1/transitions`, one query and all | 10, 12 and 68, 75 |

**The first graph after a start misses the 200 ms,** at 365 and 337, and the slowest later one took 227. A faster way to spell numbers came between the runs, and its gain is lost in the noise.
Two later starts of two coordinators, on three shared cores at a load of 100, took 438 and 481 ms for the first graph, 236 and 262 for the second, and 79 to 166 for the next four. That decline suggests code that has yet to be compiled, though no profile was taken.
A made-up graph at each start might hide it, but would cost every start the time that one reader saves, when a coordinator is busiest. It was not built.
A frozen peer cost the first read 4 s and each later one 0.5 s. A disk that hung cost the first four reads 3 s, and then nothing. With a hung disk a read of the present took 8 ms, and with a hung or a full one the answer was bounded.
