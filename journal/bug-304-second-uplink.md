# Bug 304: `[host]` counted one of two uplinks

**How it showed.** A server sent 16.5 Mbit/s by a default route with two next hops, and `egress_mbps` was bounded at 9.5.

**Cause.** `/proc/net/route` shows only the first next hop, and Java 17 cannot ask the kernel by netlink.

**Fix.** Without `interfaces`, the default route serves only a host that has no other way out (`InterfaceStack`). Another way out is an interface that is up,
has carried traffic, rests on a device, and is neither above nor beneath a counted one. In a container, which has no devices, any other interface is one.
Traffic is then unknown and has no limit, and the log names the interfaces and the setting.

**Test.** `HostInputTest.aSecondUplinkMakesTrafficUnknownUntilTheInterfacesAreNamed`.

**Cost.** A server with a second card in use, even only for management, must now be given `interfaces`.

**Attack.** With two next hops on real interfaces, traffic was unknown, and was right once `interfaces` was given. A review went through bonds, VLANs, bridges,
tunnels and containers. Default routes on both an interface and one above it counted traffic twice, and now only the lower counts
(`HostInputTest.aDefaultRouteOnAnInterfaceAndOnOneAboveItIsNotCountedTwice`). A further next hop on the card beneath a counted VLAN was not noticed, so a card beneath counts as another way out if it has
routes of its own (`aCardWithRoutesOfItsOwnMayBeAnUplinkBesideTheVlanAboveIt`).

**A second attack** took up the case that had been given up: a further next hop on a veth, beside a counted card, which looks in `/proc` and `/sys` just like the interface of a container.
But the kernel gives a connected socket the address of the next hop that it chooses. So on a host with such interfaces, `NextHops` connects 64 UDP sockets to unused addresses at each sample, sends nothing, and sees which
interfaces they are given (`aVirtualUplinkIsNoticedByTheAddressesThatTheKernelSendsFrom`). A real kernel with two next hops gave both.

**One case is open.** A route that fixes its source address gives every socket the same one. Asking every host of containers for
`interfaces` would cost far more than so rare a layout does. `aVirtualUplinkBesideACardIsNotLeftOut` is expected to fail.

The test's bond member that was given a link to its master is as strict as before: every real member has one.

**A third attack** ran `NextHops` on a real kernel. It took 0.06 ms with no route, 1.5 ms beside interfaces like those of containers and 2.7 ms with two next hops. It never failed, leaked no socket, and named interfaces only in the last case.
But a host that drops 203.0.113.0/24 by a blackhole route hides its next hops, so the open case includes that.
