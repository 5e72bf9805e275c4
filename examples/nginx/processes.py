"""The example's processes: a one-node cluster, and web servers with their agents."""

from __future__ import annotations

import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from string import Template

HERE = Path(__file__).resolve().parent
LEEWAY = str(HERE.parents[1] / "leeway")


def free_ports(count: int) -> range:
    """Ports in a row, below those that the kernel hands out to connections."""
    while True:
        first = random.randrange(10_000, 30_000)
        try:
            for port in range(first, first + count):
                for kind in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
                    with socket.socket(type=kind) as probe:
                        probe.bind(("127.0.0.1", port))
            return range(first, first + count)
        except OSError:
            continue


class Processes(ExitStack):
    """Starts processes with their logs in one folder, and ends them all on leaving."""

    def __init__(self, folder: Path) -> None:
        super().__init__()
        self.folder = folder

    def start(self, name: str, *command: str | Path) -> subprocess.Popen[bytes]:
        with open(self.folder / f"{name}.log", "ab") as log:
            process = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)
        self.callback(self._end, process)
        return process

    @staticmethod
    def _end(process: subprocess.Popen[bytes]) -> None:
        if process.poll() is None:
            os.killpg(process.pid, signal.SIGKILL)  # The group, for the sake of nginx's workers.
            process.wait()


def run_in_temporary_folder(work: Callable[[Processes], None]) -> None:
    """Ends all that the work has started, and prints the end of each log if it fails."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    subprocess.run([LEEWAY, "--version"], check=True)  # Builds, if it must.
    with tempfile.TemporaryDirectory() as name, Processes(Path(name)) as processes:
        processes.folder.chmod(0o755)  # Started by root, nginx's workers are another user.
        try:
            work(processes)
        except Exception:
            for log in sorted(processes.folder.glob("*.log")):
                print(f"--- {log.name}\n{log.read_text()[-3000:]}", file=sys.stderr)
            raise


class Cluster:
    """A catalog, a coordinator and a relay."""

    def __init__(self, processes: Processes, *coordinator_options: str) -> None:
        self.by_role = {}
        http, links, self.relay_port, catalog, *_ = free_ports(7)
        self.url = f"http://127.0.0.1:{http}"
        for role, *options in (
            ("catalog", "--id=1", f"--members=127.0.0.1:{catalog}", "--bootstrap",
             f"--data={processes.folder}/catalog"),
            ("coordinator", "--id=c1", f"--listen=127.0.0.1:{links}", f"--http=127.0.0.1:{http}",
             f"--catalog=127.0.0.1:{catalog}", *coordinator_options),
            ("relay", "--zone=lab", f"--listen=127.0.0.1:{self.relay_port}",
             f"--coordinators=127.0.0.1:{links}"),
        ):
            self.by_role[role] = processes.start(role, LEEWAY, role, *options)

    def command(self, *words: str) -> None:
        subprocess.run([LEEWAY, *words, "--server", self.url], check=True)


class WebServer:
    """An nginx and its agent."""

    def __init__(self, processes: Processes, name: str, relay_port: int) -> None:
        self.name = name
        (self.port,) = free_ports(1)
        self._processes = processes
        self._folder = processes.folder / name
        self._folder.mkdir()
        for file in ("nginx.conf", "agent.toml"):
            template = Template((HERE / file).read_text())
            text = template.substitute(name=name, port=self.port, relay_port=relay_port)
            (self._folder / file).write_text(text)
        self.start_nginx()
        config = self._folder / "agent.toml"
        self.agent = processes.start(f"{name}-agent", LEEWAY, "agent", "--config", config)

    def start_nginx(self) -> None:
        nginx = shutil.which("nginx") or shutil.which("/usr/sbin/nginx")
        if nginx is None:
            sys.exit("this example needs nginx: install it, or put it on the PATH")
        self._nginx = self._processes.start(
            f"{self.name}-nginx", nginx, "-e", "stderr", "-p", self._folder, "-c", "nginx.conf"
        )

    def stop_nginx(self) -> None:
        self._nginx.terminate()
        self._nginx.wait()

    def rotate_log(self) -> None:
        """As logrotate does it."""
        (self._folder / "access.log").rename(self._folder / "access.log.1")
        self._nginx.send_signal(signal.SIGUSR1)

    def agent_peak_megabytes(self) -> float:
        status = Path(f"/proc/{self.agent.pid}/status").read_text()
        return int(status.split("VmHWM:")[1].split()[0]) * 1024 / 1e6
