"""One part of a run, from an empty folder to a finished record.

The parts run side by side, each on a cluster of its own, so that a run is short.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from . import absences, coincidences, daemons, drills, membership, refusals, relapses, senders
from . import applications, guests, living, moves, outages, series, storm, upheavals, workload
from .clients import RANDOM_IDS, STEADY_IDS, TOLERANT_IDS, Actor, Load, cast_for
from .cluster import MEMBERS, AttackedCluster, Cluster, DaemonCluster, RelapseCluster
from .cluster import SeriesCluster, wait_until
from .drills import RECOVERY_S
from .guests import ClockCluster, GuestCluster
from .hogs import Hogs
from .incidents import Incidents
from .intruders import Intruders
from .lives import LivingCluster
from .moves import MovingCluster
from .restarts import RollingRestart
from .thieves import Thieves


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
    storm.Storm(cluster, seed).run()


def _attacks(cluster, seed):
    Intruders(cluster, seed).run()
    thieves = Thieves(cluster, seed)
    thieves.run()
    # Nothing that an intruder has stored may prevent a start.
    thieves.kill(MEMBERS + cluster.coordinators, seconds=0.5, no_quorum=True)
    cluster.await_catalog()


def _with_gauges(make_cluster, make_faults, repository, folder, seed, links, coordinators):
    cluster = make_cluster(repository, folder, seed, links, coordinators or 4)
    operator = _start(cluster, seed)
    queries = {id: workload.random_query(operator.dice) for id in RANDOM_IDS}
    queries |= {id: workload.tolerant_query(operator.dice) for id in TOLERANT_IDS}
    _put(operator, queries | workload.FIXED_QUERIES | workload.EMPTY_ALERTS)
    drills.RefusedRestore(cluster, seed).run()
    load = Load(cluster, seed, cast_for(cluster.coordinators))
    time.sleep(5)
    make_faults(cluster, seed)
    _finish(operator, load, steady=STEADY_IDS)


def _with_series(repository, folder, seed, links, coordinators):
    cluster = SeriesCluster(repository, folder, seed, links, coordinators or 7)
    cluster.start_alertmanager()
    operator = _start(cluster, seed)
    _put(operator, series.steady_queries(operator.dice))
    watched = series.watched_ids(cluster.coordinators)
    load = Load(cluster, seed, series.cast_for(watched))
    time.sleep(series.WINDOW_S + 5)
    RollingRestart(cluster, seed).run()
    Incidents(cluster, seed).run()
    _finish(operator, load, watched=watched, names=cluster.names_in_status())


def _with_daemons(repository, folder, seed, links, coordinators):
    cluster = DaemonCluster(repository, folder, seed, links, coordinators or 4)
    cluster.start_alertmanager()
    operator = _start(cluster, seed)
    ask = partial(operator.api.insist, operator.dice)
    ask("PUT", "/v1/metrics/fullest", daemons.FULLEST)
    load = Load(cluster, seed, daemons.cast_for(cluster.coordinators))
    for id, labels in workload.daemons().items():
        cluster.start_daemon(id, labels, senders.inputs_of(id))
    everyone = workload.servers() | workload.daemons()
    wait_until(lambda: ask("GET", "/v1/status")["sources"] == len(everyone), "the daemons")
    _put(operator, daemons.steady_queries(operator.dice))
    time.sleep(RECOVERY_S)
    daemons.Trouble(cluster, seed).run()
    Hogs(cluster, seed).run()
    _finish(operator, load, steady=daemons.GAUGE_IDS + daemons.CALM_IDS, calm=daemons.CALM_IDS)


def _with_relapses(repository, folder, seed, links, coordinators):
    cluster = RelapseCluster(repository, folder, seed, links, coordinators or 4)
    cluster.start_alertmanager()
    operator = _start(cluster, seed, relapses.early_queries)
    _put(operator, relapses.later_queries(operator.dice))
    load = Load(cluster, seed, relapses.cast_for(cluster.coordinators))
    time.sleep(5)
    relapses.run(cluster, seed)
    _finish(operator, load, steady=relapses.STEADY_IDS)


def _with_guests(make_cluster, part, repository, folder, seed, links, coordinators):
    cluster = make_cluster(repository, folder, seed, links, coordinators or 4)
    part.prepare(cluster)
    cluster.start_alertmanager()
    operator = _start(cluster, seed)
    _put(operator, guests.steady_queries(operator.dice))
    load = Load(cluster, seed, part.cast_for(cluster.coordinators))
    part.run(cluster, seed)
    _finish(operator, load, steady=guests.STEADY_IDS)


def _with_outages(repository, folder, seed, links, coordinators):
    cluster = outages.OutageCluster(repository, folder, seed, links, coordinators or 4)
    cluster.start_alertmanager()
    operator = _start(cluster, seed)
    _put(operator, outages.steady_queries(operator.dice))
    load = Load(cluster, seed, outages.cast_for(cluster.coordinators))
    outages.Outages(cluster, seed).run()
    _finish(operator, load, steady=outages.STEADY_IDS)


# The longest come first, so that a run ends soon.
PARTS = {
    "daemons": _with_daemons,
    "drills": partial(_with_gauges, Cluster, _drills),
    "upheavals": partial(_with_guests, ClockCluster, upheavals),
    "relapses": _with_relapses,
    "living": partial(_with_guests, LivingCluster, living),
    "series": _with_series,
    "outages": _with_outages,
    "storm": partial(_with_gauges, Cluster, _storm),
    "attacks": partial(_with_gauges, AttackedCluster, _attacks),
    "moves": partial(_with_guests, MovingCluster, moves),
    "applications": partial(_with_guests, GuestCluster, applications),
}


def perform(repository, old, folder, seed, links, coordinators):
    """The folder is named for its part. An upgrade starts from the old checkout."""
    for contents in ("record", "logs", "disks"):
        (folder / contents).mkdir(parents=True)
    (folder / "old").symlink_to(old.resolve())
    PARTS[folder.name](repository, folder, seed, links, coordinators)


def _start(cluster, seed, early_queries=None):
    """Returns the operator, once every server is enrolled. Early queries are put before any is."""
    operator = Actor(cluster, "operator", seed, "admin")
    ask = partial(operator.api.insist, operator.dice)
    for host in cluster.hosts:
        cluster.start(host)
    founders = list(workload.servers())
    if early_queries:
        _put(operator, early_queries(operator.dice))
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
    return operator


def _put(operator, queries):
    put = partial(operator.write, among=operator.cluster.near_coordinators)
    with ThreadPoolExecutor(16) as threads:
        list(threads.map(put, queries, queries.values()))


def _finish(operator, load, **notes):
    # Recovery is promised only for bounds that can be met. From now on no value changes within
    # 25 ms of what a beat's readings cover, so all of them can be, and the check need excuse none.
    # That would hide an agent that is very unsure of the time, so each one's doubt is measured.
    cluster = operator.cluster
    for server in cluster.labels:
        cluster.tell("pace", server)
    calm_until_s = time.monotonic() + RECOVERY_S
    operator.write("doubt", workload.each_server("phase", within=0.01))
    time.sleep(max(0, calm_until_s - time.monotonic()))

    load.stop()
    for coordinator in cluster.coordinators:
        operator.api.call(coordinator, "GET", "/v1/queries", timeout_s=5)
    operator.journal.note("end", coordinators=cluster.coordinators, **notes)
    cluster.stop()
