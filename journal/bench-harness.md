# A harness that measures the system and not itself

## Roles follow the clock, with no central driver

The bench must run on one machine and, unchanged, on a thousand. A driver that commands workers would be a second distributed
system, with its own failures during the very partitions under test. So each role gets the workload and a start time on its command
line, and everything else follows from the clock: which relay has which port, when a value is handed over, when a cut begins. A cut
is a test of the time inside the datagram filter, so it is exact in every process and needs no thread. The cost is that the start
must be guessed before enrolment is done. If the guess is short, the clients put their queries late and the warm-up absorbs it.

## Children that die with their parent

A shutdown hook does not run after SIGKILL, and a child that watches its standard input cannot notice anything while it is stopped.
`setpriv --pdeathsig` would do, but only on Linux, and it fires when the forking *thread* ends. Each child is instead started through
`sh`, which leaves a subshell reading the parent's pipe and then becomes the child. `ChildTest` kills a parent whose child is stopped.

## Collectors

Wrong guess: that G1 with a 15 ms pause goal would keep pauses out of the way. It shrank the young generation to about 50 MB, but a
pause was still 15 to 60 ms in a fleet process and up to 150 ms in a process of relays, and since all allocation happens just after
a beat, that is where every pause fell. A real fleet never stops 15,000 agents at once, so this was the harness's doing.

`kestrel` at full size, one run each, on a 32-core machine that other work kept busy, and not equally so. The second and third runs
are of its first 50 s only, and the third had a raised priority. They show a direction, and are not benchmarks.

| collectors | machine busy | bounded share | age p99 | coordinators' cores |
| --- | --- | --- | --- | --- |
| G1 with a 15 ms goal, everywhere | 65 to 99% | 61.7% | 1.71 s | 1.78 |
| ZGC everywhere | 20 to 95% | 99.98% | 0.51 s | 1.41 |
| ZGC for fleet, relays and clients; plain G1 for coordinators | 20 to 80% | 100.00% | 0.40 s | 0.91 |

ZGC stalled a coordinator's allocation in its 512 MB heap, so coordinators keep G1, which is also what a user gets by default. ZGC maps
each page three times, and the resident set of that coordinator read 1,539 MB; memory is therefore reported as the proportional set.

## Is the judge right?

It was written apart from the project's outside referee. On a 200 s record of 6,000 sources with ten faults, and on a full-size record
from an overloaded machine (395,000 answers, judged in 7 s), both found no offence and the same shares and traffic; on the first,
every fault's figures were compared too, and agree. `JudgeTest` commits each offence beside the nearest thing that is allowed.

Its first finding was the generator's fault. Under churn it reported revisions that did not increase: the generator had derived each
new bound from a query's first one, so it sometimes put the bound already in force, and such a put is a retry that keeps its revision.
The generator was fixed and the check left as strict. A workload from elsewhere that repeats a bound would meet the same complaint.

## To repeat it

    testing/tools/reference-run.py kestrel --seed 1
