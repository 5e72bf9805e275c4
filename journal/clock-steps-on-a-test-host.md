# Clock steps on a test host

One run of CI failed eight cases of the server's tests. Each gave up at its first step, because its coordinators said "its clock has been stepped, or is not confirmed by the others".

The host was a virtual machine. Its kernel's log showed that it had been restored from a snapshot two minutes before those tests, and its wall clock had been stepped by over two minutes.
That one step cannot explain the failures, since each coordinator began after it. We have no record of the clock while the tests ran, so the rest is inference.

- With libfaketime stepping the wall clock by 100 ms each second, `UnfinishedUpgradeTest` fails both its cases at the same line and with the same words as in CI.
- With the process stopped for 150 ms in every 400 ms, and no step, it passes.
- In the code, a coordinator that runs alone gives that reason only within 30 s of steps that add up to over 50 ms.

So the host's clock was most likely still being stepped. To stand down then is what a coordinator [must do](../docs/guarantees.md), and neither it nor the tests were changed.
The tests of real processes need a host whose clock is left alone while they run.
