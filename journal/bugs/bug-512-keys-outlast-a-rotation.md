# Bug 512: a key that was never enrolled could be renewed through rotations

Found by the reviews of security and of the limits that the documents admitted that examined bbc28c73.

**How it showed.** A server that was not enrolled made itself a join token for 50 years, and fetched its new key during a rotation.

**Cause.** A token for one id was derived from that id's own key.

**Fix.** It is derived from the zone's key, the id and its count of revocations. A rotation now ends every key that is not enrolled.

**Test.** `JoinServerTest.aSourcesKeyCannotMakeATokenForItsId`.

**Cost.** Tokens that were made with `--id` before the change are refused, and relays from before it refuse the new ones.

**Attack.** The script is clean, and a review found no way to renew a key that is not enrolled.

## The key of a server that was yet to be added

**How it showed.** A token for any id fetched the key of an id before its server joined. The thief could then report any value for that server.

**Cause.** A key depended only on its zone and its id.

**Fix.** Each key that a token for any id fetches has a random salt. Its packets name the salt, the relay puts it in the application, and the roster keeps it, as backups do. For an enrolled id a relay believes
and renews only the key with that salt, or the one with none, which only an operator or a token for that id can get. Any other key counts as a twin. It is not simply dropped, because a thief may enrol while the real server is retired,
and would then be believed while the real agent went unheard. The new tokens have another secret than the old, so a thief cannot pose as an old agent to get the key with no salt.

Two cheaper remedies fail. If a key were given only once its id is enrolled, the thief could retire that id and keep the key. If a relay refused a second first key, it would forget that at a restart, and would lock out a server whose reply was lost.

**Tests.** `JoinTest.aKeyThatWasFetchedBeforeItsServerEnrolledCannotSpeakForIt` has a real thief, `JoinServerTest.aKeyThatAThiefFetchedEarlyIsNotTheOneThatTheServerGets` and `onlyTheKeyThatAnIdEnrolledWithIsRenewed`
check the exchange, `SaltedKeysTest` the packets, and `SourceTableTest.aKeyThatLostTheRaceToEnrolCanNeitherRelabelNorRetireTheSource` the relay.

**Cost.** A packet of such a key has 8 more bytes. Agents and relays of version 5 can use neither the new tokens nor their keys. Keys get no salt until the catalog has version 6, and each zone starts one new session when it does.
The thief can still make the server missing, as the threat model allows. A server that is given a key with no salt in place of its salted one is missing for a beat or two, as if it were relabelled.
If a backup that is restored has an id under an earlier key, that server is missing until it is retired, when it enrols again by itself, or has a token for its id.
A restore could keep the key that the new catalog has already enrolled, but that may be a thief's, for a server that is down. Nothing in the backup or the catalog tells the two apart.

**With real processes,** an agent with a new token and one of version 5 with an old token both joined. Their answer stayed bounded through a failover to a relay that had met neither, and through two steps of a rotation.
After `revoke-source` the first was missing for about 7 s, until it had used a token for its id.

**The attack.** A review read the fix for thieves who come before, during and after an enrolment, and for lost replies, rotations, retirements and upgrades. It found [965](bug-965-pieces-of-two-keys.md).
With real agents it tried a lost key file and a restore of an earlier key (`JoinTest.aServerThatLostItsSaltedKeyReturnsWithATokenForItsIdWhichEndsThatKey`, `aServerThatARestoreGivesAnEarlierKeyIsMissingUntilItIsRetired`).
Both recover, but the steps of a restore did not say how, and now do. The hash by which a relay says that it holds a roster covered salts only through a checksum, which a thief's labels could match.
It now covers them (`UplinkTest.aRosterWithAnotherSaltHasAnotherHash`).

**Test today.** `SourceTableTest.aKeyThatLostTheRaceToEnrolIsNoLongerServed` and `JoinServerTest.aKeyRenewsOnlyItsOwnIdAndOnlyWhileThatIsEnrolled`.
