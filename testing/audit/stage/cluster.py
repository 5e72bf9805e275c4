"""The processes, each on a host of its own, with security on."""

import ctypes
import json
import os
import shutil
import signal
import subprocess
import threading
import time
import zlib
from contextlib import contextmanager, suppress
from pathlib import Path

from . import workload
from .journal import Journal
from .network import CLIENTS, WEST_CLIENTS, Network

MEMBERS = ["m1", "m2", "m3"]
RELAYS = {zone: [f"{zone}a", f"{zone}b"] for zone in workload.ZONES}
ALL_RELAYS = [relay for pair in RELAYS.values() for relay in pair]
# Unless the links are near, these are in a region of their own. The rest are in the east.
WEST = ["m3", "c3", "c4", "z3", "z4", *RELAYS["z3"], *RELAYS["z4"]]
WESTERN_ZONES = [zone for zone in workload.ZONES if zone in WEST]
HTTP_PORT, LINK_PORT, RELAY_PORT, CATALOG_PORT = 7400, 7410, 7420, 7430
ALERTMANAGER_PORT = 9093
_JVM = ["java", "-Xmx400m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData"]
# Relays then time reports by the kernel, as they do under the leeway script.
_JVM.append("--add-exports=java.base/sun.nio.ch=ALL-UNNAMED")
_JAVAC = ["javac", "-proc:none", "-J-XX:-UsePerfData"]
_PTRACE_SEIZE, _PTRACE_INTERRUPT, _PTRACE_CONT, _PTRACE_DETACH = 0x4206, 0x4207, 7, 17
_WAIT_FOR_THREADS = 1 << 30
_EPOLL_WAITS = {"232", "281", "441", "22"}  # The system calls' numbers on x86-64, and on ARM.


def wait_until(condition, what, limit_s=60):
    deadline_s = time.monotonic() + limit_s
    while not condition():
        if time.monotonic() > deadline_s:
            raise TimeoutError(f"waited {limit_s} s for {what}")
        time.sleep(0.1)


def _ptrace(request, thread):
    if ctypes.CDLL(None, use_errno=True).ptrace(request, thread, None, None) != 0:
        raise OSError(ctypes.get_errno(), "cannot stop one thread: the audit needs ptrace")


def _stop_if_idle(thread):
    """One that is stopped in Java code would hold up the next collection, and so all threads."""
    _ptrace(_PTRACE_INTERRUPT, thread)
    os.waitpid(thread, _WAIT_FOR_THREADS)
    if Path(f"/proc/{thread}/syscall").read_text().split()[0] in _EPOLL_WAITS:
        return True
    _ptrace(_PTRACE_CONT, thread)
    return False


def _ticks_if_named(thread: Path, prefix: str) -> int:
    """The processor time of a thread whose name begins so, and -1 for any other."""
    with suppress(OSError):  # It has just ended.
        if (thread / "comm").read_text().startswith(prefix):
            return int((thread / "stat").read_text().rpartition(")")[2].split()[11])
    return -1


class Cluster:
    """A zone's servers run on the host that has the zone's name."""

    # Whether its servers have series, and its coordinators an Alertmanager.
    has_series = False
    # Whether intruders' agents that have the fleet's gauges join it.
    has_intruders = False
    # Each ends with its role.
    token_names = ("read", "write", "admin")

    def __init__(self, repository, folder, seed, links, coordinators):
        self.coordinators = [f"c{n + 1}" for n in range(coordinators)]
        self.folder, self.keys, self._seed = folder, folder / "keys", seed
        self.hosts = MEMBERS + self.coordinators + ALL_RELAYS + workload.ZONES
        self.links = links
        far_hosts = [*WEST, WEST_CLIENTS] if links.one_way_s else []
        self.network = Network([*self.hosts, WEST_CLIENTS], far_hosts, links)
        self.alertmanager = f"http://{self._at([CLIENTS], ALERTMANAGER_PORT)}"
        self.near_coordinators = [c for c in self.coordinators if c not in far_hosts]
        self.labels = workload.servers() | workload.servers(spare=True)
        self._limits = workload.limits()
        self._processes = {}
        self._log_start = {}
        self._telling = threading.Lock()
        self._java = [*_JVM, "-cp", self._install(repository)]
        self._make_keys()

    def start(self, host):
        with open(self._log(host), "a") as log:
            self._log_start[host] = log.tell()
            self._processes[host] = subprocess.Popen(
                [*self._enter(host), *self._java, *map(str, self._command(host))],
                stdin=subprocess.PIPE,
                stdout=log,
                stderr=log,
                text=True,
                bufsize=1,
                # If the shell that began the run ends while one process of a group is paused, the
                # kernel hangs up on all of that group.
                start_new_session=True,
            )

    def kill(self, host):
        process = self._running(host)
        process.kill()
        process.wait()

    def pause(self, host):
        self._running(host).send_signal(signal.SIGSTOP)

    def resume(self, host):
        self._running(host).send_signal(signal.SIGCONT)

    @contextmanager
    def stuck(self, coordinator, prefix="coordinator-1-"):
        """Stops the busiest thread whose name begins so, and leaves the API running. By default
        that is the thread of its state machine."""
        threads = Path(f"/proc/{self._running(coordinator).pid}/task").iterdir()
        ticks, thread = max((_ticks_if_named(t, prefix), int(t.name)) for t in threads)
        if ticks < 0:
            raise RuntimeError(f"{coordinator} has no thread that is named {prefix}...")
        _ptrace(_PTRACE_SEIZE, thread)
        wait_until(lambda: _stop_if_idle(thread), f"{coordinator}'s thread to be idle")
        yield
        _ptrace(_PTRACE_DETACH, thread)

    def tell(self, order, server, *words):
        """Gives an order about a server to its Fleet."""
        labels = self.labels[server]
        line = [order, server, *(f"{name}={value}" for name, value in labels.items())]
        line += [f"{metric}<{limit}" for metric, limit in self._limits.get(server, {}).items()]
        line += words
        with self._telling:
            self._processes[labels["site"]].stdin.write(" ".join(line) + "\n")

    def stop(self):
        for zone in workload.ZONES:
            self._processes[zone].communicate("quit\n", timeout=30)
        for host in MEMBERS + self.coordinators + ALL_RELAYS:
            self.kill(host)

    def run_keys(self, *words):
        """Runs `leeway keys`, and returns what it prints."""
        return self._leeway("keys", "--dir", self.keys, *words)

    def names_in_status(self):
        names = {member: self._at([member], CATALOG_PORT) for member in MEMBERS}
        names |= {relay: f"{relay[:-1]}/{relay}" for relay in ALL_RELAYS}
        return names | {coordinator: coordinator for coordinator in self.coordinators}

    def disk(self, member):
        return self.folder / "disks" / member

    @contextmanager
    def small_disk(self, member):
        """Moves a stopped member's folder to a disk of its own, and afterwards back again."""
        disk, aside = self.disk(member), self.disk(f"{member}-aside")
        disk.rename(aside)
        disk.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "none", disk], check=True)
        subprocess.run(["cp", "-a", "--sparse=always", f"{aside}/.", disk], check=True)
        shutil.rmtree(aside)
        yield
        (disk / "filler").unlink()
        subprocess.run(["cp", "-a", disk, aside], check=True)
        subprocess.run(["umount", disk], check=True)
        aside.replace(disk)

    def fill_disk(self, member):
        with open(self.disk(member) / "filler", "wb", buffering=0) as filler, suppress(OSError):
            while True:
                filler.write(bytes(1 << 16))

    def await_exit(self, host, limit_s):
        """Returns its exit status and its log. One that outstays the limit is killed, with None."""
        try:
            status = self._processes[host].wait(limit_s)
        except subprocess.TimeoutExpired:
            status = None
            self.kill(host)
        return status, self._log_since_start(host)

    def await_catalog(self):
        """Until a member says this its disk counts as bad, and only one may be bad at a time."""
        wait_until(lambda: all(map(self.is_up_to_date, MEMBERS)), "the catalog")

    def is_up_to_date(self, member):
        return "up to date, and" in self._said(member)

    def catalog_leader(self, among=MEMBERS):
        return next(filter(self.leads, among), among[0])

    def leads(self, member: str) -> bool:
        return self._said(member).rpartition("up to date, and ")[2].startswith("leading")

    def _enter(self, host):
        return self.network.on(host)

    def _running(self, host):
        process = self._processes[host]
        if process.poll() is not None:
            raise RuntimeError(f"{host} ended with {process.returncode}: see {self._log(host)}")
        return process

    def _said(self, host):
        self._running(host)
        return self._log_since_start(host)

    def _log_since_start(self, host):
        return self._log(host).read_bytes()[self._log_start[host] :].decode(errors="replace")

    def _log(self, host):
        return self.folder / "logs" / f"{host}.log"

    def _command(self, host):
        if host in workload.ZONES:
            relays = [self.network.address[relay] for relay in RELAYS[host]]
            seed = zlib.crc32(f"{self._seed} {host}".encode())
            log = self.folder / "record" / f"{host}.values"
            keys = self.keys / "sources" / host
            return ["Fleet", seed, log, keys, *relays, RELAY_PORT, self.has_series]
        if host in MEMBERS:
            # --bootstrap is left in on every start, as a careless service file would have it.
            part = "catalog"
            words = ["catalog", "--id", MEMBERS.index(host) + 1, "--bootstrap"]
            words += ["--members", self._at(MEMBERS, CATALOG_PORT), "--data", self.disk(host)]
        elif host in self.coordinators:
            part = "coordinator"
            words = ["coordinator", "--id", host, "--catalog", self._at(MEMBERS, CATALOG_PORT)]
            words += ["--listen", self._at([host], LINK_PORT)]
            words += ["--http", self._at([host], HTTP_PORT), "--clock-error", "1ms"]
            words += ["--state-dir", self.disk(host)]
            words += ["--alertmanager", self.alertmanager] if self.has_series else []
        else:
            zone = host[:-1]
            part = f"relays/{zone}"
            words = ["relay", "--zone", zone, "--listen", self._at([host], RELAY_PORT)]
            words += ["--id", host, "--coordinators", self._at(self.coordinators, LINK_PORT)]
            # As docs/operating.md advises for a long link. It is true: all hosts share one clock.
            words += ["--clock-error", "1ms"] if self.links.relays_declare_clocks else []
        return ["io.leeway.cli.Leeway", *words, "--credentials", self.keys / part]

    def _at(self, hosts, port):
        return ",".join(f"{self.network.address[host]}:{port}" for host in hosts)

    def _install(self, repository, name="lib"):
        """Takes a copy of the build, so that another build cannot change it in mid-run."""
        target, lib = repository / "cli" / "target", self.folder / name
        shutil.copytree(target / "lib", lib)
        shutil.copy(target / "leeway-cli.jar", lib)
        for bridge in (repository / "agent" / "micrometer" / "target").glob("leeway-*.jar"):
            shutil.copy(bridge, lib)
        sources = (repository / "testing" / "audit" / "stage").glob("*.java")
        subprocess.run([*_JAVAC, "-cp", f"{lib}/*", "-d", lib, *sources], check=True)
        return f"{lib}:{lib}/*"

    def _leeway(self, *words):
        command = [*self._java, "io.leeway.cli.Leeway", *words]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout

    def _make_keys(self):
        self._leeway("init", self.keys, "--zones", ",".join(workload.ZONES))
        self.run_keys("hosts", *map(self.network.address.get, MEMBERS + self.coordinators))
        for zone in workload.ZONES:
            self.run_keys("zone", zone, "--label", f"site={zone}")
            self.run_keys("source", zone, *(s for s in self.labels if s.startswith(zone)))
        self.tokens = {
            name: self.run_keys("token", f"audit-{name}", name.rpartition("-")[2]).strip()
            for name in self.token_names
        }


class AttackedCluster(Cluster):
    token_names = (*Cluster.token_names, "deploy", "other-deploy", "stolen-read", "stolen-write")

    def key_file(self, zone, id):
        return self.keys / "sources" / zone / f"{id}.key"

    def run_thief(self, id, site, gauge, key_file, token_file, seconds, zone):
        """On the zone's own host. Returns what Thief.java prints."""
        words = ["Thief", id, site, gauge, key_file, token_file, seconds, RELAY_PORT]
        words += map(self.network.address.get, RELAYS[zone])
        command = [*self.network.on(zone), *self._java, *map(str, words)]
        with open(self._log("thieves"), "a") as log:
            said = subprocess.run(command, check=True, stdout=subprocess.PIPE, stderr=log).stdout
        return dict(zip(("key", "enrolled", "from_ms", "until_ms"), map(json.loads, said.split())))


class SeriesCluster(Cluster):
    """Its Alertmanager is on the clients' host."""

    has_series = True

    def start_alertmanager(self):
        config = self.folder / "alertmanager.yml"
        config.write_text("{route: {receiver: nobody}, receivers: [{name: nobody}]}")
        command = ["prometheus-alertmanager", f"--config.file={config}"]
        command += [f"--storage.path={self.disk('alertmanager')}", "--cluster.listen-address="]
        command += [f"--web.listen-address=:{ALERTMANAGER_PORT}"]
        with open(self._log("alertmanager"), "a") as log:
            self._processes["alertmanager"] = subprocess.Popen(command, stdout=log, stderr=log)


class RelapseCluster(SeriesCluster, AttackedCluster):
    has_intruders = True
    doomed_tokens = tuple(f"doomed{n}-read" for n in range(5))
    token_names = (*Cluster.token_names, *doomed_tokens)

    def restart_alertmanager(self):
        self.kill("alertmanager")
        self.start_alertmanager()

    def run_lone_catalog(self, host, starts):
        """Returns the folder of a catalog of one member, which has been started so many times."""
        folder = self.disk("lone")
        words = ["catalog", "--id", "1", "--bootstrap", "--data", folder]
        words += ["--members", self._at([host], CATALOG_PORT + 50)]
        words += ["--credentials", self.keys / "catalog"]
        command = [*self._enter(host), *self._java, "io.leeway.cli.Leeway", *words]
        for _ in range(starts):
            lone = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
            with lone:
                next(line for line in lone.stdout if b"up to date" in line)
                lone.kill()
        return folder


class DaemonCluster(SeriesCluster):
    """Each zone's host also runs agents that are processes of their own: daemons, and hogs."""

    token_names = (*Cluster.token_names, "stolen-read", "stolen-write")

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._agents = {}
        self._journal = Journal(self.folder, "cluster")

    def note_inputs(self, ids, labels):
        """While they are missing, these are members of all that their labels do not rule out."""
        self._journal.note("has inputs", ids=ids, labels=labels)

    def start_daemon(self, id, labels, inputs):
        self.note_inputs([id], labels)
        relays = [self._at([relay], RELAY_PORT) for relay in RELAYS[labels["site"]]]
        settings = {"id": id, "relays": relays, "key_file": str(self._make_key(id))}
        settings |= {f"labels.{name}": value for name, value in labels.items()}
        lines = [f"{name} = {json.dumps(value)}" for name, value in settings.items()]
        self.disk(f"{id}.toml").write_text("\n".join([*lines, inputs]))
        self._agents[id] = ["io.leeway.cli.Leeway", "agent", "--config", self.disk(f"{id}.toml")]
        self.start(id)

    def order_file(self, daemon, order):
        """The daemon's exporters and senders obey the order while this file exists."""
        return self.disk(f"{daemon}.{order}")

    @contextmanager
    def hogs(self, zone, noises):
        ids = [f"{zone}-loot{n}" for n in range(len(noises))]
        self.note_inputs(ids, {"site": zone, "rack": "loot"})
        relays = [self.network.address[relay] for relay in RELAYS[zone]]
        for id, noise in zip(ids, noises):
            self._agents[id] = ["Hog", id, zone, self._make_key(id), *noise, RELAY_PORT, *relays]
            self.start(id)
        yield ids
        for id in ids:
            self.kill(id)

    def _make_key(self, id):
        self.run_keys("source", id[:2], id)
        return self.keys / "sources" / id[:2] / f"{id}.key"

    def _enter(self, host):
        return self.network.on(host[:2] if host in self._agents else host)

    def _command(self, host):
        return self._agents.get(host) or super()._command(host)
