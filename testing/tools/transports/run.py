#!/usr/bin/env python3
"""Compares transports on real packets, all at once, each between two network namespaces of its own.

Usage, as root, in this folder: run.py CLASSPATH ROUTER_C LINKS FRAME_BYTES BEATS ROUND_TRIP_MS LOSS_PERCENT [MODE...]
CLASSPATH holds Leeway, Netty and Netty's native QUIC. For the mode 'both', the folder 'both' must hold a DatagramPath that never leaves Route.BOTH.
"""
import os, subprocess, sys, time, json
classpath, source, links, size, beats, round_trip, loss = sys.argv[1:8]
modes = sys.argv[8:] or ['tcp-cubic', 'tcp-bbr', 'tcp-tail', 'tcp-twice', 'quic', 'both', 'datagrams']
if not os.path.exists('router'):
    subprocess.run(['cc', '-O2', '-pthread', '-o', 'router', source], check=True)
    subprocess.run('openssl req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out cert.pem -subj /CN=x'.split(), capture_output=True, check=True)
router = subprocess.Popen(['./router', str(2 * len(modes))], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
spaces = [['nsenter', '--net=' + router.stdout.readline().strip()] for _ in range(2 * len(modes))]
def command(line):
    print(line, file=router.stdin)
    return router.stdout.readline()
def start(index, role, mode, **options):
    path = ('both:' if mode == 'both' else '') + 'classes:' + classpath
    return subprocess.Popen(spaces[index] + ['java', '-Xmx300m', '-XX:+UseSerialGC', '-cp', path, 'Candidates', role, mode, f'10.77.0.{index + 2}', links, size, beats, str(float(round_trip) / 2)], text=True, **options)
receivers = []
for i, mode in enumerate(modes):
    for ends in (f'{2*i} {2*i+1}', f'{2*i+1} {2*i}'):
        command(f'link {ends} {int(float(round_trip) * 500)} 5000 {int(float(loss) * 10000)}')
    route = subprocess.run(spaces[2 * i] + ['ip', 'route'], capture_output=True, text=True).stdout.split()[:3]
    subprocess.run(spaces[2 * i] + ['ip', 'route', 'replace', *route, 'congctl', 'cubic' if mode == 'tcp-cubic' else 'bbr'], check=True)
    receivers.append(start(2 * i + 1, 'receive', mode, stdout=subprocess.PIPE))
time.sleep(4)
senders = [start(2 * i, 'send', mode, stdout=subprocess.DEVNULL) for i, mode in enumerate(modes)]
for i, mode in enumerate(modes):
    result = receivers[i].communicate()[0].splitlines()[-1:]
    print(f'{mode:10}', *result, command(f'count {2*i} {2*i+1}').strip())
for sender in senders:
    sender.kill()
