# Join tokens that are limited, and revoked alone

## The problem

A stolen join token could enrol 20,000 servers, and make missing members even after it had expired (bugs [1641](bugs/bug-1641-stolen-token-enrols.md) and [1640](bugs/bug-1640-expired-token-widens.md)).
The only remedy was `revoke-zone`, after which every real server of the zone needed a token of its own. Nothing tells a thief from the owner, so the owner must say how many servers to expect, and be able to undo one token.

## Revoking one token

A key must show which token fetched it, to a relay that keeps nothing.

| option | why not |
| --- | --- |
| a field in the roster and in each key | Every datagram and key file would change, and agents of version 11 could not join. |
| a list of ids at the relay | It is lost at a restart, and lacks keys that were fetched and not yet used. |
| **the token's number in the salt** | Chosen. A key is derived from its salt, so the number cannot be changed, and the roster has the salt already. |

The number is 24 bits of a hash of the token's claims, so tokens keep their bytes. That leaves 29 random bits of 53. A thief gets ten keys a second for one id, so in an hour has one chance in 15,000 of holding the key that a real server will get.
In that hour they could simply enrol under the id. In a full zone, one revocation in 800 also catches a server whose salt begins with the same bits. It goes missing, and `source list --join-token` shows it.

Revoking retires nobody, since the token's real servers would leave the answers unnoticed. Keys from before this change have no number.

## The limit

| option | why not |
| --- | --- |
| count in the catalog, at enrolment | The catalog never sees the token, and the salt has no room for its limit. Nor would that limit missing members. |
| the limit in `zone.key` | A token would have no limit until the file had been copied. |
| **in the token's claims, counted by each relay** | Chosen. A relay counts the ids that have asked it since it started, and those on its roster with the token's number. |

So a thief who enrols nobody can fetch that many keys again from each relay, and after each restart. A token with a limit has a random serial number, or two that were made in one second would share their places. Agents of version 11 cannot read it.

There is no limit by default. A real server beyond it is in no answer, as one with a wrong token is not, and only the status and its own readiness show that. A default of 500 would do that to an ordinary rollout.

## An independent test

On real processes, a relay's restart [let one more server in](bugs/bug-3202-used-up-token-admits-more.md), which is mended. `revoke-join` also took another zone's token, and said nothing, while the token went on working. It now refuses that.
Revocation held through the first two steps of a rotation, spared another token's servers, and was undone for one server by a token for its id.
