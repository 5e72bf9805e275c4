"""One part of a run, from an empty folder to a finished record.

The parts run side by side, each on a cluster of its own, so that a run takes half as long.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from . import absences, coincidences, drills, faults, membership, refusals, workload
from .clients import RANDOM_IDS, STEADY_IDS, TOLERANT_IDS, Actor, Load
from .cluster import COORDINATORS, Cluster, wait_until

# Ten beats, as docs/guarantees.md allows the simulation.
RECOVERY_S = 18


def _drills(cluster, seed):
    drills.Prelude(cluster, seed).run()
    drills.Failovers(cluster, seed).run()
    drills.LeaseChanges(cluster, seed).run()
    absences.Absences(cluster, seed).run()
    membership.Membership(cluster, seed).run()
    refusals.RefusedWrites(cluster, seed).run()


def _storm(cluster, seed):
    coincidences.Coincidences(cluster, seed).run()
    if cluster.links.one_way_s:
        coincidences.RegionsApart(cluster, seed).run()
    edge = faults.Edge(cluster, seed)
    lanes = [faults.Coordinators(cluster, seed), faults.Catalog(cluster, seed), edge]
    lanes.append(membership.Chores(cluster, seed, edge.untouched()))
    with ThreadPoolExecutor() as pool:
        for running in [pool.submit(lane.run) for lane in lanes]:
            running.result()


PARTS = {"drills": _drills, "storm": _storm}


def perform(repository, folder, seed, links):
    """The folder is named for its part."""
    for contents in ("record", "logs", "disks"):
        (folder / contents).mkdir(parents=True)
    cluster = Cluster(repository, folder, seed, links)
    operator = Actor(cluster, "operator", seed, "admin")
    _set_up(cluster, operator)
    drills.RefusedRestore(cluster, seed).run()
    load = Load(cluster, seed)
    time.sleep(5)

    PARTS[folder.name](cluster, seed)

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
    operator.journal.note("begin", **fleet, limits=workload.limits(), links=cluster.links.name)
    ask("PUT", "/v1/settings", workload.SETTINGS)
    queries = {id: workload.random_query(operator.dice) for id in RANDOM_IDS}
    queries |= {id: workload.tolerant_query(operator.dice) for id in TOLERANT_IDS}
    queries |= workload.FIXED_QUERIES | workload.EMPTY_ALERTS
    put = partial(operator.write, among=cluster.near_coordinators)
    with ThreadPoolExecutor(16) as threads:
        list(threads.map(put, queries, queries.values()))
