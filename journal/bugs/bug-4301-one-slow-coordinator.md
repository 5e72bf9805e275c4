# Bug 4301: one slow coordinator holds back the whole cluster

Found [on 500 machines](../five-hundred-machines.md#the-limit-is-the-slowest-coordinator). It is open.

**How it shows.** Queries are shed and puts refused everywhere, while all coordinators but one have time to spare.

**Cause.** All follow the level of the worst, since a query needs every zone's owner. Zones are placed by distance and by predicted load, and never by how fast a machine turns out to be.

**What to try.** Weigh each coordinator's share by its measured speed. In the simulation, draining the slow one is enough to serve every query again.

**Tests.** `OverloadTest.oneSlowCoordinatorCostsNoQueryThatItsPeersCouldServe` is expected to fail. `drainingASlowCoordinatorEndsTheShedding` shows the remedy.
