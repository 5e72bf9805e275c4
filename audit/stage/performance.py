"""One run, from an empty folder to a finished record."""

import time
from concurrent.futures import ThreadPoolExecutor

from . import faults, workload
from .clients import STEADY_IDS, Actor, Load
from .cluster import COORDINATORS, Cluster, wait_until

# Ten beats, as docs/guarantees.md allows the simulation.
RECOVERY_S = 18


def perform(repository, folder, seed):
    for part in ("record", "logs", "disks"):
        (folder / part).mkdir()
    cluster = Cluster(repository, folder, seed)
    operator = Actor(cluster, "operator", seed, "admin")
    _set_up(cluster, operator)
    load = Load(cluster, seed)
    time.sleep(5)

    print(f"Seed {seed}: the faults, as each ends", flush=True)
    faults.Prelude(cluster, seed).run()
    lanes = [lane(cluster, seed) for lane in (faults.Coordinators, faults.Catalog, faults.Edge)]
    with ThreadPoolExecutor() as pool:
        for running in [pool.submit(lane.run) for lane in lanes]:
            running.result()
    # Recovery is promised only for bounds that can be met. From now on no value changes within
    # 25 ms of a beat, so all of them can be, and the check need excuse none.
    for server in cluster.labels:
        cluster.tell("pace", server)
    time.sleep(RECOVERY_S)

    load.stop()
    for coordinator in COORDINATORS:
        operator.api.call(coordinator, "GET", "/v1/queries", timeout_s=5)
    operator.journal.note("end", coordinators=COORDINATORS, steady=STEADY_IDS)
    cluster.stop()


def _set_up(cluster, operator):
    def ask(*request):
        return operator.api.insist(operator.dice, *request)

    for host in cluster.hosts:
        cluster.start(host)
    founders = list(workload.servers())
    for server in founders:
        cluster.tell("start", server)
    cluster.await_catalog()
    for name, metric in workload.METRICS.items():
        ask("PUT", f"/v1/metrics/{name}", metric)
    wait_until(lambda: ask("GET", "/v1/status")["sources"] == len(founders), "enrolment")
    time.sleep(2.5)
    operator.journal.note(
        "begin", labels=cluster.labels, founders=founders, metrics=workload.METRICS
    )
    for id in STEADY_IDS:
        operator.write(id, workload.random_query(operator.dice))
