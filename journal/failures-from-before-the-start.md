# A collector that has never worked leaves unknown what it could own

**The problem.** An agent that started while the node exporter's `filesystem` collector was failing took the server to have no filesystems, which ended a page on a full disk (1424).
The page gives no sign that tells this from absent hardware: a real node exporter 1.5.0 on a healthy virtual machine reported 15 failed collectors.

| option | result |
| --- | --- |
| Take such a collector to have nothing. | That was the fault. |
| Keep on disk what each page has had. | It does not cover a new disk, or a collector that failed before the agent was installed. |
| Every `node_*` that is not on the page is unknown. | It is true, but a mixed fleet would never be bounded on `node_xfs_*`, whose collector works and finds nothing. |
| **Only the names that the collector could own are unknown.** | Those are listed for the node exporter's collectors. Any other could own all that begin as its exporter's do, so a gap in the list costs only width. |

The same fault had three more forms. A collector may fail midway, so its metrics with labels are not whole. A text file may hold any name.
And a flag may be about one device, whose series alone are missing. An exporter that is not root often has such a mount, so a selector whose labels rule the device out stays bounded.

A federated page's `up{job="db"} 0` is both at once: the target may have had any name, but only with its labels. A gauge that the config adds up from such series is unknown by the same test.

The price was that a query on `node_zfs_*` was no longer bounded over hosts without ZFS. Of 32 public rules for hosts, seven were unknown on a healthy virtual machine, which pages.

The page cannot tell the two cases apart, but the agent runs on the same host, and its kernel can. A kernel without `/proc/mdstat` has no arrays, whatever the collector did.
So `ExportersKernel` looks for the subsystem of 18 collectors, if the exporter has a local address and the host's own time of boot. That left one of the seven.
The last is of `systemd`, whose collector truly fails on that machine. Looking for `/run/systemd` was rejected, since an agent in a container does not see the host's.

**`connections` (1045)** took the sockets in `CLOSE_WAIT` of an old listing from the kernel's fresh count, and so was neither figure. Linux has no count of `ESTABLISHED` alone,
and [a listing is dear and is not of one instant](bugs/bug-1045-closed-connections.md). The gauge is now the kernel's count, as in SNMP and the node exporter, and the listing is deleted.
