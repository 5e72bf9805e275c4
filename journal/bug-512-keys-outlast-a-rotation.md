# Bug 512: a key that was never enrolled could be renewed through rotations

This bug is mended in part.

**How it showed.** A server that was not enrolled made itself a join token for 50 years, and fetched its new key during a rotation.

**Cause.** A token for one id was derived from that id's own key.

**Fix.** It is derived from the zone's key, the id and its count of revocations. A rotation now ends every key that is not enrolled.

**Test.** `JoinServerTest.aSourcesKeyCannotMakeATokenForItsId`.

**Cost.** Tokens that were made with `--id` before the change are refused, and relays from before it refuse the new ones.

**What is left.** A token for any id still fetches the key of a server that is yet to be added, since a key depends only on its zone and its id. To end that, each first key needs a salt, which every packet
carries and the roster records at enrolment. `aKeyThatAThiefFetchedEarlyIsNotTheOneThatTheServerGets` shows it.

**Attack.** The script is clean, and a review found no way to renew a key that is not enrolled. It weighed two cheaper remedies for the rest, and neither holds. If a key were given only once its id is enrolled, the thief could retire that id and keep the key.
If a relay refused a second first key, it would forget that at a restart, and would lock out a server whose reply was lost. So the salt must be in the roster, in backups and in assignments. Tokens of the old kind must also end,
since a thief could otherwise pose as an old agent. That has not been built.

A second review worked the salt out further, and built none of it. Old tokens need not end: an agent of version 6 could ask for a salted key, and the roster could bind its id to that. But three things then need care.

- A key with another salt must count as a twin, and not be refused. Otherwise a thief who enrols first, or while the server is retired, silences the real agent, and is believed where today the answer is widened.
- So the thief could still make that server missing. And a server with a key that was made by hand, or with an agent of version 5, would gain nothing.
- A standby of version 5 could not hear a salted key, and an agent of version 5 could not read its file after a downgrade.
