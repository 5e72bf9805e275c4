# Bug 304: `[host]` counted one of two uplinks

Found by the review of the agent that examined bbc28c73.

**How it showed.** A server sent 16.5 Mbit/s by a default route with two next hops, and `egress_mbps` was bounded at 9.5.

**Cause.** `/proc/net/route` shows only the first next hop, and Java 17 cannot ask the kernel by netlink.

**Fix.** Without `interfaces`, the default route serves only a host that has no other way out (`InterfaceStack`). Another way out is any interface that is up,
has carried traffic, and is neither above nor beneath a counted one. Traffic is then unknown and has no limit, and the log names the interfaces and the setting.

**Test.** `HostInputTest.aSecondUplinkMakesTrafficUnknownUntilTheInterfacesAreNamed` and `aVirtualUplinkBesideACardIsNotLeftOut`.

**Cost.** A server with a second interface in use must now be given `interfaces`, even if that is only a card for management, a tunnel or a bridge of containers.

**Attack.** With two next hops on real interfaces, traffic was unknown, and was right once `interfaces` was given. A review went through bonds, VLANs, bridges,
tunnels and containers. Default routes on both an interface and one above it counted traffic twice, and now only the lower counts
(`HostInputTest.aDefaultRouteOnAnInterfaceAndOnOneAboveItIsNotCountedTwice`). A further next hop on the card beneath a counted VLAN was not noticed, so a card beneath counts as another way out if it has
routes of its own (`aCardWithRoutesOfItsOwnMayBeAnUplinkBesideTheVlanAboveIt`).

The test's bond member that was given a link to its master is as strict as before: every real member has one.

**What did not work.** At first a virtual interface beside a card was excused, since it looks in `/proc` and `/sys` just like that of a container. Then the agent connected UDP sockets to unused addresses, to see
which interfaces the kernel would send from. A route that fixes its source address defeats that, and so does a host that refuses those addresses. Both exceptions are gone.

**A later review,** by reading, found no wrong answer. A bond, and a bridge or VLANs on the counted interface, stay known by default. A host with a bridge of containers or a tunnel loses only `egress_mbps` and `ingress_mbps`,
which neither the packaged queries nor the tutorial use.
