# What it costs to follow the roster

**The problem.** Every coordinator follows the whole fleet, whatever it sheds ([bug 1510](bugs/bug-1510-a-million-servers-collapse.md)). At a million servers, about 600 change at each beat.
Each change must reach a few maps and its zone's arrays, which is some 30 misses of the cache. So the limit is about 2 ms a beat, and the log took 70 ms in `time-beats`.

## What a real million showed

One run on separate machines had the first three rows of the next table. Two coordinators were profiled.

- With no query, a coordinator's thread took 320 to 400 ms a beat, and the profile was flat. The log was 52 ms of that, and sockets and heartbeats about 100.
- **It was the puts that sank it.** The clients wrote `site=~"site7"`, and only `=` was looked up. Anything else was tried on the values of all 4,300 zones, and its cost was predicted by another walk.
  Each put took every coordinator about 100 ms, and a cluster's first queries were not paced. Within four seconds the coordinators had no confirmations.
- Some servers had outlier marks, since the metrics were declared while the fleet enrolled. Each change of any mark then had a million ids looked up again.

## The changes

Every figure is of one run on a crowded machine. The times in the first table are of a small program that held 4,300 zones of 232 servers, once compiled.

| change | before | after |
| --- | --- | --- |
| Versions of the roster share pages of zones, and what they know of names. A zone's indexes follow its changes only when it is searched. For 600 versions: | 28 ms | 10 ms |
| A list of up to 16 values is looked up, as an equality is. For one site: | 21 ms | 0.4 ms |
| The same, for a pool and a kind of hardware: | 77 ms | 1.0 ms |
| A pattern is tried on the fleet's values before any zone, and values are counted from the last count. For 26,000 racks: | 34 ms | 14 ms |

The next two are from `time-beats`, with a million servers and 50,000 queries. The machine's load differed by half between the runs, so each is scaled by the parts that had not changed.

| change | before | after |
| --- | --- | --- |
| The log: the first row above, ids found by their hashes, and a retirement that looks only at the owned zones which may know its server. | 5.4% of a beat | 3.6% |
| Estimates are kept by their terms' numbers, a term's parts are in one array, and a move visits only its own gauge's subjects. With notices: | 14% | 8.5% |

These were found by reading, and their gains were not measured. `time-beats` cannot show them, since its log is written for it and its fleet has enrolled.

| what happened | change |
| --- | --- |
| Each zone that opened had every relay of the cluster sent all its records again. | Only a command with members does that. |
| Each pin, adoption or new zone had all of a coordinator's zones placed again. | It places that zone. |
| Only 40 servers a beat counted as an owner's ordinary turnover, and a sixteenth of a million has 38. A cluster without spare time could fall behind for good. | The allowance grows with the fleet. |
| Each coordinator wrote its claims four times a second. | Together they write eight times, or once each. All write 150 ms before a change would miss its beat. |
| From the fifth coordinator on, all had the same turn to settle the roster. So a cluster that read the log late settled everything a dozen times. | Each has its own turn, and settlings are further apart in a large cluster, until their beat is near. |
| A claim that waited for the log was judged again at each repetition. | It is answered once it has been applied. |
| A snapshot of a million servers was due about once a minute. | It is due after up to 20,000 entries, where it was 5,000. A start has that many more to read. |
| Each put had the indexes follow the latest version, and then its members moved back to the rosters in use. | A fleet of 100,000 or more prices a put in the newest roster in use. |
| Any change of a mark outdated the index of every zone. | It outdates its own zone's, and those of versions that are not the latest. |

**What it costs.** With 16 coordinators, a retirement or a maintenance window is acknowledged a quarter to half a second later, and a busy fleet's new agent is ready up to a second later. Either nearly always counts from the same beat as before.

## Wrong guesses

- We expected the fixed work for the roster to be what sank a million, as the bug said. It is a fifth of a thread. `time-beats` puts its queries before it begins to time, and writes them with `=`.
- We meant to remember where each undescribed run is in the roster. Finding an id by its hash left too little to gain.

## Not done

- **Evaluators still decode and apply the log themselves.** Decoding once would save about 9 ms of a coordinator's 1,800 at 60,000 servers, and sharing zones about 13.
  Both would share objects with caches between threads, which `ThreadIsolationTest` forbids. The five copies of that roster are under a tenth of the heap, by estimate.
- **A position is still signed and saved ten times a second,** for 28 ms a beat. Doing so less often would widen the rollback that goes unnoticed.
- **`kestrel` was not measured.** Four cores could not play even a tenth of it.

## What stands in the way

With 50,000 queries, one coordinator of a million needs about 1.3 s a beat, and over four fifths of that is for its queries. Gauges have no evaluators, so only some of those queries can be admitted.
The first search by each label indexes the whole fleet, which holds the thread for about 0.3 s. A pattern on `id` still searches every zone. While thousands of runs are undescribed, `InstantRuns.at` takes 90 ms a beat.
