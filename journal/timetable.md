# One timetable

## The problem

The protocol's waits were constants in some thirty classes. Many depended on each other: a relay gave up on a source at 350 ms *because*
the coordinator gave up at 550 ms. Only comments said so, and changing one number could break an ordering in another module.

## Options

1. **One class with every constant.** Easy to find, but 70 numbers in a list explain nothing.
2. **A configuration object, handed to every class.** It would let operators set waits that must not be set independently.
3. **A few givens, and one class for each phase** (chosen). `Timetable` holds the lease, the 3 s and the longest round trip that we design
   for. Each phase derives what it can from those, and lists the inequalities that its waits must keep, each with its purpose.
   Making a `Timetable` checks them all, and a rule in `ArchitectureTest` refuses a time constant anywhere else in the core.

Some waits are choices, such as how long to batch. We did not invent formulas for those: they stay numbers, held in place by inequalities.

The move changed no value. The traces of 300 seeds of the simulation were identical before and after:

    for seed in $(seq 0 299); do ./leeway simulate --seed $seed --trace; done | sha256sum
