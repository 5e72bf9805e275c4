# Bug 304: `[host]` counted one of two uplinks

**How it showed.** A server sent 16.5 Mbit/s by a default route with two next hops, and `egress_mbps` was bounded at 9.5.

**Cause.** `/proc/net/route` shows only the first next hop, and Java 17 cannot ask the kernel by netlink.

**Fix.** Without `interfaces`, the default route serves only a host that has no other way out (`InterfaceStack`). Another way out is an interface that is up,
has carried traffic, rests on a device, and is neither above nor beneath a counted one. In a container, which has no devices, any other interface is one.
Traffic is then unknown and has no limit, and the log names the interfaces and the setting.

**Test.** `HostInputTest.aSecondUplinkMakesTrafficUnknownUntilTheInterfacesAreNamed`.

**Cost.** A server with a second card in use, even only for management, must now be given `interfaces`.
