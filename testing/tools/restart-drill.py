#!/usr/bin/env python3
"""Kills and pauses processes of a small real cluster, and times how soon the status shows it.

Then it restarts every process as soon as the status calls that safe, and counts the answers.

    testing/tools/restart-drill.py [FIRST_PORT]
"""

import collections
import json
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

LEEWAY = Path(__file__).resolve().parents[2] / "leeway"
FIRST_PORT = int(sys.argv[1]) if len(sys.argv) > 1 else 17400


def addresses(*offsets):
    return [f"127.0.0.1:{FIRST_PORT + offset}" for offset in offsets]


HTTP, LINKS, RELAYS = addresses(0, 1, 2), addresses(10, 11, 12), addresses(20, 21)
MEMBERS, METRICS = addresses(30, 34, 38), addresses(50, 51, 52)


class Cluster:
    def __init__(self, folder):
        self.folder = folder
        self.running = {}
        self.commands = {}
        for i, member in enumerate(MEMBERS):
            self.commands[member] = (f"catalog --id {i + 1} --members {','.join(MEMBERS)}"
                                     f" --data {folder}/{i} --bootstrap")
            self.commands[f"c{i + 1}"] = (f"coordinator --id c{i + 1} --listen {LINKS[i]}"
                                          f" --http {HTTP[i]} --catalog {','.join(MEMBERS)}")
        for i, relay in enumerate(RELAYS):
            self.commands[f"ams/r{i + 1}"] = (f"relay --zone ams --id r{i + 1} --listen {relay}"
                                              f" --coordinators {','.join(LINKS)}"
                                              f" --metrics-listen {METRICS[i]}")
        config = folder / "agent.toml"
        config.write_text(f'relays = {json.dumps(RELAYS)}\nmetrics_listen = "{METRICS[2]}"\n[host]')
        self.commands["agent"] = f"agent --config {config}"

    def start(self, name):
        with open(self.folder / f"{name.replace('/', '-')}.log", "a") as log:
            self.running[name] = subprocess.Popen([LEEWAY, *self.commands[name].split()],
                                                  stdout=log, stderr=subprocess.STDOUT)

    def kill(self, name):
        process = self.running.pop(name)
        process.kill()
        process.wait()


def leeway(*words):
    command = [LEEWAY, *words, "--server", ",".join(HTTP)]
    return subprocess.run(command, check=False, capture_output=True, text=True)


def require(*words):
    done = leeway(*words)
    assert done.returncode == 0, done.stdout + done.stderr


def get(address, path):
    with urllib.request.urlopen(f"http://{address}{path}", timeout=10) as reply:
        return reply.read().decode()


def await_all_safe():
    require("status", "--wait", "2m")
    for name in (MEMBERS[0], "c1", "ams/r1", "ams/r2"):
        require("status", "--safe-to-restart", name, "--wait", "2m")


def time_until_unsafe(name, since_s):
    """How long it is until no coordinator that is asked calls the process safe."""
    while any(one["name"] == name and one["safe_to_restart"] for address in HTTP[:2]
              for one in json.loads(get(address, "/v1/status"))["processes"]):
        assert time.monotonic() - since_s < 30, name + " is still called safe"
    return time.monotonic() - since_s


def lose_redundancy(cluster):
    for lost, partner in ((MEMBERS[0], MEMBERS[1]), ("ams/r1", "ams/r2"), ("c3", "c1")):
        for fault in (signal.SIGSTOP, signal.SIGKILL):
            await_all_safe()
            cluster.running[lost].send_signal(fault)
            took_s = time_until_unsafe(partner, time.monotonic())
            print(f"{fault.name} {lost}: {partner} is not safe after {took_s:.2f} s")
            cluster.kill(lost)
            cluster.start(lost)
    await_all_safe()
    for lost in (MEMBERS[0], "ams/r1"):
        cluster.kill(lost)
    status = leeway("status")
    print(f"{status.stdout}exit code {status.returncode}")
    print(get(METRICS[1], "/metrics"), get(METRICS[2], "/metrics"))
    for lost in (MEMBERS[0], "ams/r1"):
        cluster.start(lost)


def restart_all(cluster):
    await_all_safe()
    with tempfile.TemporaryFile("w+") as events:
        watch = [LEEWAY, "watch", "q", "--json", "--server", ",".join(HTTP)]
        cluster.running["watch"] = subprocess.Popen(watch, stdout=events)
        for name in [*MEMBERS, "c1", "c2", "c3", "ams/r1", "ams/r2"]:
            require("status", "--safe-to-restart", name, "--wait", "2m")
            cluster.kill(name)
            cluster.start(name)
        await_all_safe()
        cluster.kill("watch")
        events.seek(0)
        answers = [event["answer"] for event in map(json.loads, events) if "answer" in event]
    counts = collections.Counter(one.get("reason", one["status"]) for one in answers)
    print("answers during the restarts:", dict(counts))


def main():
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(Path(folder))
        try:
            for name in cluster.commands:
                cluster.start(name)
            require("status", "--wait", "2m")
            require("metric", "add", "cpu_pct", "--min", "0", "--max", "100", "--resolution", "0.1")
            require("query", "add", "q", "max(cpu_pct) within 20")
            lose_redundancy(cluster)
            restart_all(cluster)
        finally:
            for name in list(cluster.running):
                cluster.kill(name)


if __name__ == "__main__":
    main()
