"""A long cable: two TAP devices, each of which gives out late most of what the other took in.

It does in user space what netem would, since not every kernel has that.
"""

import fcntl
import multiprocessing
import os
import random
import select
import struct
import time
from collections import deque

_TUNSETIFF, _IFF_TAP, _IFF_NO_PI = 0x400454CA, 0x0002, 0x1000
_LARGEST_FRAME = 2048
# Beyond these, frames wait in the device's own queue, and then are lost.
_MAX_IN_FLIGHT = 10_000


def lay_cable(one_name, other_name, one_way_s, loss):
    one, other = _tap(one_name), _tap(other_name)
    context = multiprocessing.get_context("fork")
    for ends in ((one, other), (other, one)):
        context.Process(target=_carry, args=(*ends, one_way_s, loss), daemon=True).start()


def _tap(name):
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, _TUNSETIFF, struct.pack("16sH22x", name.encode(), _IFF_TAP | _IFF_NO_PI))
    return device


def _carry(inlet, outlet, one_way_s, loss):
    in_flight = deque()
    while True:
        while in_flight and in_flight[0][0] <= time.monotonic():
            try:
                os.write(outlet, in_flight.popleft()[1])
            except OSError:
                pass  # The far end is not up yet.
        wait_s = max(0, in_flight[0][0] - time.monotonic()) if in_flight else None
        inlets = [inlet] if len(in_flight) < _MAX_IN_FLIGHT else []
        if select.select(inlets, [], [], wait_s)[0]:
            frame = os.read(inlet, _LARGEST_FRAME)
            if random.random() >= loss:
                in_flight.append((time.monotonic() + one_way_s, frame))
