# What a release contains

## The problem

The `leeway` command depended on the bench, the simulation and the workload generator, so all three were installed on every production machine.
The coordinator held three rival allocators that only benchmarks use, and its module depended on the relay's for the sake of `--relay-listen`.
A reader could not tell from the modules what runs in production.

## Options

None of these changes a measured figure, so they were compared by reading and only the last was built.

1. **A second command,** such as `leeway-bench`. It changes what users type, and the bench would still need a coordinator that knows the rivals.
2. **A second main class** that `./leeway` picks in a checkout. The bench's processes would then start differently from a release's.
3. **One main class and an `Extension`** (chosen), found by `ServiceLoader`. `testing/commands` supplies the commands and the rival allocators.
   Copying its jars into a release adds them there, so CI's rolling restart still runs the release's own jars.

The built-in relay is now started by `CoordinatorCommand`, on the coordinator's second event loop as before.

## What it costs

- The rivals implement `Allocator` from another module, so `AllocationUnit`, `WidthBudget` and a few methods of `ZonePlanBuilder` are public.
- `--traffic-file` stays in the release. The bench must read a real coordinator's counters after killing it, and the same counters serve `/metrics`.

`ArchitectureTest` checks that a release has no testing code. To list what it has:

    mvn -DskipTests package && tar -tzf cli/target/leeway-*.tar.gz | grep lib/leeway
