#!/usr/bin/env python3
"""Runs a coordinator on the config that `leeway init` writes, beside a real chronyd.

The coordinator must answer only while chronyd vouches for the clock. One chronyd stands for a time
server, and another follows it. Both run with -x, so neither ever adjusts the host's clock, and the
test makes a network namespace of its own, so it needs root and reaches no other chronyd.
"""

from __future__ import annotations

import json
import os
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "examples" / "nginx"))

from processes import LEEWAY, Processes, run_in_temporary_folder  # noqa: E402

ISOLATED = "--isolated"
HOST = "192.0.2.1"
NTP_PORT = 11123
PATIENCE_S = 90


def start_chronyd(processes: Processes, name: str, *settings: str) -> subprocess.Popen[bytes]:
    """Starts a chronyd that reads no file of the host's, and leaves its clock alone."""
    own = (f"pidfile {processes.folder}/{name}.pid", "bindcmdaddress /", "user root")
    return processes.start(name, "chronyd", "-x", "-d", *own, *settings)


def follow_the_server(processes: Processes, offset_s: float) -> subprocess.Popen[bytes]:
    """Starts the host's chronyd, to which its clock seems to be off by so much."""
    server = f"server 127.0.0.1 port {NTP_PORT} minpoll -2 maxpoll -2 offset {offset_s}"
    return start_chronyd(processes, "chronyd", "port 0", server)


def stop(process: subprocess.Popen[bytes]) -> None:
    process.terminate()
    process.wait()


def leeway(*words: str | Path) -> subprocess.CompletedProcess[str]:
    return subprocess.run([LEEWAY, *words], capture_output=True, text=True, timeout=PATIENCE_S)


def is_bounded() -> bool:
    reply = leeway("query", "get", "servers", "--json", "--timeout", "3s")
    return reply.returncode == 0 and json.loads(reply.stdout)["lo"] == 1


def await_answers(why: str) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not is_bounded():
        assert time.monotonic() < deadline, f"no answer {why}"
    print(f"ok: answers {why}", flush=True)


def await_refusal(why: str) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while "chronyd" not in leeway("status", "--timeout", "3s").stdout:
        assert time.monotonic() < deadline, f"the status does not name chronyd {why}"
    expect_no_answers(why)


def expect_no_answers(why: str) -> None:
    for _ in range(3):
        time.sleep(2)
        assert not is_bounded(), f"it answered {why}"
    print(f"ok: no answers {why}", flush=True)


def start_cluster(processes: Processes) -> None:
    keys = processes.folder / "keys"
    leeway("init", keys, "--hosts", HOST, "--zones", "eu/ams").check_returncode()
    leeway("keys", "--dir", keys, "source", "ams", "s1").check_returncode()
    agent = processes.folder / "agent.toml"
    agent.write_text(f'id = "s1"\nrelays = ["{HOST}:7420"]\n'
                     f'key_file = "{keys}/sources/ams/s1.key"\n'
                     'labels = {region = "eu", site = "ams"}\n[host]\n')
    state = processes.folder / "state"
    for role, *options in (
        ("catalog", "--config", keys / "catalog/1.toml", "--bootstrap"),
        ("coordinator", "--config", keys / "coordinator/1.toml", "--state-dir", state),
        ("relay", "--config", keys / "relays/ams/relay.toml", "--id", "r1"),
        ("agent", "--config", agent),
    ):
        processes.start(str(role), LEEWAY, str(role), *map(str, options))
    os.environ.update(LEEWAY_SERVER=f"{HOST}:7400", LEEWAY_CA=str(keys / "ca.pem"),
                      LEEWAY_TOKEN=(keys / "admin.token").read_text().strip())


def check(processes: Processes) -> None:
    start_chronyd(processes, "time-server", "local stratum 1", "allow 127.0.0.1",
                  f"port {NTP_PORT}", "cmdport 0")
    chronyd = follow_the_server(processes, 0)
    start_cluster(processes)
    query = "sum(leeway_source_up) within 0.1"
    leeway("query", "add", "servers", query, "--timeout", "80s").check_returncode()
    await_answers("while chronyd is synchronised")

    stop(chronyd)
    await_refusal("once chronyd has stopped")

    chronyd = follow_the_server(processes, 2)
    expect_no_answers("while chronyd finds the clock 2 s off")

    stop(chronyd)
    chronyd = start_chronyd(processes, "chronyd", "port 0", "local stratum 10")
    expect_no_answers("while chronyd follows only its own clock")

    stop(chronyd)
    follow_the_server(processes, 0)
    await_answers("once chronyd is synchronised again")


def main() -> None:
    if ISOLATED not in sys.argv:
        os.execvp("unshare", ["unshare", "--net", sys.executable, __file__, ISOLATED])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    subprocess.run(["ip", "address", "add", f"{HOST}/32", "dev", "lo"], check=True)
    run_in_temporary_folder(check)


if __name__ == "__main__":
    main()
