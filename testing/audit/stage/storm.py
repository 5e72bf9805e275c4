"""All the lanes of faults at once."""

from concurrent.futures import ThreadPoolExecutor

from . import faults, membership


class Storm:
    def __init__(self, cluster, seed):
        edge = faults.Edge(cluster, seed)
        chores = membership.Chores(cluster, seed, edge.untouched())
        self._lanes = [faults.Coordinators(cluster, seed), faults.Catalog(cluster, seed)]
        self._lanes += [edge, chores]
        # No lane gives an order about one of these servers.
        self.untouched = [id for id in edge.untouched() if id not in chores.victims]

    def run(self):
        with ThreadPoolExecutor() as pool:
            for running in [pool.submit(lane.run) for lane in self._lanes]:
                running.result()
