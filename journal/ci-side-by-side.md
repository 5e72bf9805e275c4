# CI runs its jobs side by side

**The problem.** CI took 29 minutes on 32 cores. Maven's modules ran one after another, and then the real programs, and most of them wait for beats.

| option | verdict |
| --- | --- |
| `mvn -T` | A module's tests wait for those of the modules that it uses, and the slow ones form a chain. Tests in real time would also share cores with the simulation. Not timed. |
| One job for each module | It needs the jars installed in a repository, and the simulation's module alone is too long. Not timed. |
| **Deal the test classes into 16 shards** | Chosen. Each is `mvn verify` with a list of classes, made by Maven's own patterns, so a new test needs no entry anywhere. |

Each job has four cores, its own network and processes, and a copy of the built tree. The copy is mounted at the tree's own path, so that Maven compiles nothing again.
A machine with fewer than 12 cores runs the jobs in turn, with one shard.

**Runs.** The first took 11 min 49 s, of which the build was 1 min 41 s, on a machine that other builds kept busy. Its longest shard took 452 s, and its shortest 50 s.
With the redesigns' 360 more tests, on an idle machine, it took 12 min 58 s. The shard with `TrialTest` took 599 s of that, so splitting that class is the next gain.

**Wrong guesses.**

- A namespace with only a loopback would do. The comparison with Prometheus asks for `device!="lo"`, so each job now has a spare interface.
- Four cores would do for the rolling restart. Twice, with other work on the same cores, its 90 s ended before every process had restarted. The benches now have eight, and the test is as it was.

## Two classes that outgrew their shards

At f40e6863 a run took 21 minutes. `PlantedBugsTest` took 881 s and `TrialTest` 396 s, each on half of its job's cores, in shards that began after others had ended.
They are now four jobs that start first and use all their cores. With every script after the benches a run took 16.7 minutes, and ended with only those cores busy. Now only the new job `rules` follows them.

## The benches' cores

With 6,600 tests a run took 29 minutes, and the benches' eight cores were idle for the last twelve. They now take jobs from the common list once the benches have ended.
