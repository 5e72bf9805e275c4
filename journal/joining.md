# Joining with a token

## The problem

A trial install showed two faults. Each server's key file was made and copied by hand, and three more
times at each rotation: 180,000 copies for the reference fleet. And an agent that never connected logged nothing, because a relay is
silent to a wrong key, and a coordinator drops refused labels without telling anyone but its own log.

## The decision

One request and one reply on the relay's UDP port give an agent a verdict, and any keys that are due. Joining, renewing, the log
and `leeway agent --check` all use it. It is outside the agent's session, and has no incarnation. A check that said hello would
replace the running agent's session, and make both a `duplicate_source`.

Only the chosen design was built. The others were judged by argument.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Who gives out keys? | The relay, which has the zone's key already. | A coordinator: every server would need a route to it and its certificate, and it would need every zone's key. |
| What is a token? | Its expiry, and an HMAC of that under the zone's key. | A list of tokens that can each be used once. Relays have no disk, and the list would have to be copied to them. |
| How does the key travel? | Encrypted to an X25519 key that is used once. | Encrypted with the token. Any server that has joined could then read its neighbours' keys. |
| What does a wrong key get? | A short refusal, rate-limited. | Silence, as for datagrams. A wrong key then looks like a dead relay. |
| How does an agent learn of a rotation? | It asks every 150 to 285 s, and at once when it refuses a datagram. | A field in `Order`. It would put keys into the state machines, which know nothing of them. |

## What self-renewal broke

A rotation used to revoke a stolen key, since the thief was not given the new files. Now the thief renews too. So the zone's key file counts
revocations for each id, and the count goes into the derivation of that id's key. A revocation takes one file on two relays, and no rotation.

That was not enough for a stolen token or relay folder, where the advice was still to rotate. While both keys are accepted, whoever has the zone's old key can
renew as any server. We considered giving a token only the keys of its own generation. A thief could still enrol an id, renew its key and retire it.
So `revoke-zone` replaces the key with no overlap, at the price of a token for each server and some seconds of missing servers.

## The weakness that is left

The first plan was a different key for each join, with its own expiry. A relay that takes over must seal its first datagram to an agent that it
has never heard, so it must be able to derive the key from the id alone. A key for each join would have to be named in the roster, and so in
the catalog, backups and assignments. That was not built. So a stolen token can fetch the key of a server that enrols later, as
[SECURITY.md](../SECURITY.md#what-a-stolen-join-token-allows) says. Binding each enrolment to its key is the way to close it.

For the same reason a server's key expires with its zone's. Expiry stops new tokens and not reports: a missed date should not widen every answer.

## What it costs

Processor time of `JoinServer.receive` in a warm loop, on a busy machine with OpenJDK 17. The loop was not kept.

| request | relay's time | request | reply |
| --- | --- | --- | --- |
| one that gets keys | 0.38 to 0.51 ms | 517 bytes | 200 bytes |
| one that gets a verdict | 3 µs | 472 bytes | 70 bytes |
| a forgery | 5 µs | 511 bytes | 70 bytes |

The limits of 50 first keys and 50 renewals a second therefore take at most 5% of a relay's thread. By arithmetic, a zone of 200 joins in 4 s, and
the largest in 7 minutes. 60,000 idle agents ask about 275 times a second, which adds 0.8% to the datagrams that they send, and nothing at the
coordinators. The bench's simulated fleet does not ask, so its figures leave that out. A daemon that had joined peaked at 64 MB.

In one run of real processes, `add` and `switch` were taken with no wait between them. The agent refused one datagram, had its new key within
a second of that, and no answer was widened.

    mvn -Dquick -pl coordinator/server -am test -Dtest='Join*' -Dsurefire.failIfNoSpecifiedTests=false
