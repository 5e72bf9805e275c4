#!/usr/bin/env python3
"""Compares the bench's traffic counters with the kernel's own.

    sudo unshare --net testing/tools/check-counters.py WORKLOAD_DIR RECORD_DIR

Runs `leeway bench` in the fresh network namespace, with nftables counting packets by port. The loopback is given a
1,400-byte TCP payload and no offloads, so that a segment is what the bench calls a message. Security is off, since
the bench counts payload and not TLS records. Needs nftables, ethtool and iproute2.
"""
import json
import re
import subprocess
import sys
import time
from pathlib import Path

TCP_HEADERS = 52  # IPv4, TCP and its timestamp option
RULES = f"""
table ip leeway {{
  set udp_to {{ type inet_service; size 65535; flags dynamic; }}
  set tcp_to {{ type inet_service; size 65535; flags dynamic; }}
  set tcp_from {{ type inet_service; size 65535; flags dynamic; }}
  chain input {{
    type filter hook input priority 0;
    ip protocol udp add @udp_to {{ udp dport counter }}
    ip protocol tcp ip length > {TCP_HEADERS} add @tcp_to {{ tcp dport counter }} add @tcp_from {{ tcp sport counter }}
  }}
}}
"""


def run(*command, **options):
    return subprocess.run(command, check=True, capture_output=True, text=True, **options).stdout


def counts(name):
    """Port -> (packets, bytes)."""
    listing = run("nft", "list", "set", "ip", "leeway", name)
    found = re.findall(r"(\d+) counter packets (\d+) bytes (\d+)", listing)
    return {int(port): (int(packets), int(size)) for port, packets, size in found}


def ports_of(role, protocol):
    """The ports on which the bench's processes of one role listen, in this namespace."""
    ports = set()
    for port, pid in re.findall(r":(\d+)\s+\S+\s+users:.*?pid=(\d+)", run("ss", "-Hlnp", protocol)):
        arguments = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
        if role in arguments and not any(word.startswith("--http") and word.endswith(port) for word in arguments):
            ports.add(int(port))
    return ports


def kernel_totals(relay_ports, coordinator_ports):
    udp, to, away = counts("udp_to"), counts("tcp_to"), counts("tcp_from")
    inward = [to[port] for port in coordinator_ports]
    segments = sum(packets for packets, _ in inward)
    outward = sum(away[port][0] for port in coordinator_ports)
    return {"source_messages": sum(udp[port][0] for port in relay_ports if port in udp),
            "coordinator_messages": segments,
            "coordinator_bytes": sum(size - TCP_HEADERS * packets for packets, size in inward),
            "all_messages": sum(packets for packets, _ in udp.values()) + segments + outward}


def sleep_until_quiet_after(seconds):
    """Returns a time 1.2 s after a beat, when nothing is in flight and the two counts can be compared."""
    moment = (time.time() + seconds) // 1.8 * 1.8 + 1.2
    time.sleep(moment - time.time())
    return moment


def main(workload, record):
    run("ip", "link", "set", "lo", "up", "mtu", str(1400 + TCP_HEADERS), "gso_max_segs", "1")
    run("ethtool", "-K", "lo", "tso", "off", "gso", "off", "gro", "off")
    run("nft", "-f", "-", input=RULES)
    leeway = Path(__file__).resolve().parents[2] / "leeway"
    with subprocess.Popen([leeway, "bench", "--no-security", "--workload", workload, "--record", record]):
        time.sleep(35)
        ports = ports_of("relays", "--udp"), ports_of("coordinator", "--tcp")
        begin, before = sleep_until_quiet_after(2), kernel_totals(*ports)
        end, after = sleep_until_quiet_after(27), kernel_totals(*ports)
    samples = [json.loads(line) for line in open(Path(record) / "traffic.jsonl")]
    first, last = (min(samples, key=lambda row: abs(row["at_us"] - moment * 1e6)) for moment in (begin, end))
    for counter in after:
        ours, kernels = last[counter] - first[counter], after[counter] - before[counter]
        print(f"{counter:<22} bench {ours:>12,}   kernel {kernels:>12,}   {ours / kernels - 1:+.1%}")


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    main(*sys.argv[1:])
