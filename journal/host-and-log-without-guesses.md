# nginx's log counts only after a verified tail, and what the host's numbers rest on

**The log.** A new or empty log's first lines were compared with nginx's own count, with a tenth to spare. That let lost lines (1041) and old ones (1266) through, and no margin tells those from requests that have just ended.
Now bytes count only if the 4 KB before them are still what was read last time, both before and after the read. The price is a window of unknown `error_rate` at each rotation: 5 s a day, by default.

**Bridges.** A bridge's counters lack what it forwards, so 15.6 Mbit/s was bounded at 0 (1427). Its uplink now counts in its place: 21.5 Mbit/s was bounded at 21.2 to 22.0.
Nothing in sysfs marks an uplink, since in a container every port is a veth, and the gateway's address need not be in the ARP table.
So guests' ports are known by their usual names, and traffic is unknown unless exactly one member is left.

**Connections.** The kernel's count includes `CLOSE_WAIT` ([1045](bugs/bug-1045-closed-connections.md)). Listing the sockets from Python took 28 ms of processor time with none, 32 ms with 1,000 and 89 ms with 18,000.

| option | result |
| --- | --- |
| Count from a listing at each sample. | This was built a second time, and undone on reading that entry. It takes 3% of a core on an idle host, and a listing repeats sockets while they change. |
| Call the gauge unknown while any socket is in that state. | Many healthy servers would never be bounded. |
| **Take the distinct sockets of the last listing from the kernel's count, and list as often as 0.25% of a core allows.** | A standing leak is removed. A change in it is missed until the next listing, which remains as the known issue. |
