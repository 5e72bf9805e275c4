# Bug 2701: `leeway up` once ended before it was up

**Partly open.** `leeway up` once ended by itself while it started, and its message was not kept. One rare cause is mended, but may not have been the one. Start it again.

Found by CI.

**How it showed.** In `UpIT`, the command's output ended about five seconds after its start, before the welcome. The test did not show that output.

**Cause.** Not established. 211 further starts all got past that point: 78 on idle cores, and the rest on crowded ones, some with their processes paused at random.
Reading found two faults.

- With `--port` above 10,000, as in the test, the search for free ports could give the named ones to the catalog, a coordinator or a relay too, since nothing listened on them yet.
  That ends the command at about this point, but should strike only one start in 2,500.
- CI's jobs had process ids of their own, but shared the folder in which a JVM keeps a file under its id. 17 jobs of one run printed the JVM's warning of a clash,
  which also spoils the first line of a child's output. No way is known in which that ends a process.

**Fix.** `Ports` leaves out those that were named. Each job has that folder to itself. `UpIT` shows what the command printed, and asserts what it did before.

**Test.** `PortsTest` fails without the first fix. No test can show the remainder while its cause is unknown.

**Cost.** None.
