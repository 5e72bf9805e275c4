"""One run, from an empty folder to a finished record."""

import time
from concurrent.futures import ThreadPoolExecutor

from . import coincidences, drills, faults, refusals, workload
from .clients import STEADY_IDS, Actor, Load
from .cluster import COORDINATORS, Cluster, wait_until

# Ten beats, as docs/guarantees.md allows the simulation.
RECOVERY_S = 18


def perform(repository, folder, seed, far):
    for part in ("record", "logs", "disks"):
        (folder / part).mkdir()
    cluster = Cluster(repository, folder, seed, far)
    operator = Actor(cluster, "operator", seed, "admin")
    _set_up(cluster, operator)
    print(f"Seed {seed}: the faults, as each ends", flush=True)
    drills.RefusedRestore(cluster, seed).run()
    load = Load(cluster, seed)
    time.sleep(5)

    edge = faults.Edge(cluster, seed)
    drills.Prelude(cluster, seed).run()
    drills.Failovers(cluster, seed).run()
    drills.LeaseChanges(cluster, seed).run()
    drills.Retirement(cluster, seed).run(edge.untouched())
    refusals.RefusedWrites(cluster, seed).run()
    coincidences.Coincidences(cluster, seed).run()
    if far:
        coincidences.RegionsApart(cluster, seed).run()
    lanes = [faults.Coordinators(cluster, seed), faults.Catalog(cluster, seed), edge]
    with ThreadPoolExecutor() as pool:
        for running in [pool.submit(lane.run) for lane in lanes]:
            running.result()
    # Recovery is promised only for bounds that can be met. From now on no value changes within
    # 25 ms of a beat, so all of them can be, and the check need excuse none. That would hide
    # an agent that is very unsure of the time, so each one's doubt is measured.
    for server in cluster.labels:
        cluster.tell("pace", server)
    calm_until_s = time.monotonic() + RECOVERY_S
    operator.write("doubt", workload.each_server("phase", within=0.01))
    time.sleep(max(0, calm_until_s - time.monotonic()))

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
    fleet = {"labels": cluster.labels, "founders": founders, "metrics": workload.METRICS}
    operator.journal.note("begin", **fleet, far=cluster.far)
    for id in STEADY_IDS:
        operator.write(id, workload.random_query(operator.dice))
