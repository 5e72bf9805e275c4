# Bug 503: one connection kept catalog members from rejoining

Found by the reviews of security and of the catalog that examined bbc28c73.

## How it showed

A stranger sent one byte a second to a member's status port. No other member could rejoin after a restart, and two restarts in turn ended the quorum.

## The cause

One thread did every TLS handshake on that port, with a timeout for each read and none for the whole. ZooKeeper's election port does the same.

## The fix

On both ports `Handshakes` greets each caller on a thread of its own, for at most 10 s. At 32 callers, the host with the most loses its oldest,
so held connections cannot fill the port.

## The test

`MemberTlsTest.strangersWithSlowHandshakesKeepNoMemberFromRejoining` holds 40 connections to each status port and one to each election port.

## What it cost

Up to 64 more threads in a member that is under attack.

## What an attack found

Neither first case shows. The test now holds 40 connections to each election port as well, since to hang up on a TLS handshake might have blocked the port. It does not.
