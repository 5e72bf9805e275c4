# Reading the sockets before acting on a timeout

## The problem

A relay or a coordinator takes silence for failure. On a busy loop, or after a pause, a timer can fall due while the
message that would have satisfied it is waiting in a socket. The result is never a wrong answer, but it is a needless
probe, a widened answer or an eviction, and just when there is least time for one. This was foreseen, not observed.

## What was chosen

- A timer does not poll its state machine directly. It puts the poll after the loop's next turn of reading.
- A relay also drains its own UDP socket just before each poll at which a wait has ended, because hundreds of relays share a loop, and the polls of
  the others come between that turn and its own.

A Netty datagram channel cannot be read on demand, so the relay's socket is a JDK channel on Netty's selector. That rules
out the native epoll transport, which was therefore not measured. It also leaves no native library to ship.

## Closing a link

A coordinator redirects a relay and closes the link at once, often with the relay's next frame unread. Closing a socket
with unread input resets the connection, which can discard the redirect. So a close shuts only the sending half, and
the rest is left to the peer, for up to 10 s.

## Counting traffic

`all_messages` is counted by each sender, and the coordinator's three counters by the coordinator that receives. So the
meters of all processes can be added up, and a process that is killed has already counted what it sent. A frame's
four bytes of length are counted. Datagrams to a coordinator's built-in relay count as reaching a coordinator, and so do
that relay's digests, although some never leave the host.
