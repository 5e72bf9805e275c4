# Journal

One file for each key decision: the problem and how we knew, the options with their numbers, the choice, and the wrong
guesses. The numbers are those of the day; [../docs/benchmarks.md](../docs/benchmarks.md) has the present ones.

Unless a file says otherwise, traffic is in percent of streaming, and "kestrel" and "noisy" are the reference workloads
with 60,000 sources.
