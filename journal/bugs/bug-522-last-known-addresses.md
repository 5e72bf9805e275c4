# Bug 522: a failure of DNS or of a UDP port lasted longer than it had to

Found by the review of links that examined bbc28c73.

**How it showed.** By reading. While DNS was down, a broken link could not be dialled again, and an agent replaced its relays' good addresses with unresolved ones. One failure to open the links' UDP socket turned datagrams off until a restart.

**Cause.** Nothing kept the last address, and nothing tried the socket again.

**Fix.** `TcpLinks` and `Source` keep the last address of a name that is not found. `LinkDatagrams` tries again when it has a link to offer or a datagram to send, every five seconds at most.

**Test.** `RelayAddressesTest`, and `TcpLinksTest.dialsTheLastKnownAddressOfANameThatIsNotFound` and `datagramsAreOfferedOnceTheirPortCanBeHad`.

**Cost.** A name that was removed from DNS on purpose is still dialled at its old address.

**Attack.** A review of the change found nothing. No real failure of DNS was tried.
