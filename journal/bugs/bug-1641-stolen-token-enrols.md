# Bug 1641: a stolen join token enrols made-up servers

**Fixed** as far as it can be, by [tokens that are limited, and revoked alone](../join-tokens.md). The rest is [what no design can see](../../docs/guarantees.md#what-no-design-can-see).

Found by a review of the documents and the journal. [SECURITY](../../SECURITY.md#what-a-stolen-join-token-allows) says what the thief can do.

**Test.** `JoinTest.aStolenTokenEnrolsNoMadeUpServer` shows the rest, and is expected to fail. `JoinTest.aRevokedTokenTakesItsServersWithItEvenThroughARotation` and `JoinTest.aTokenThatIsUsedUpStaysSoAtARelayThatStartsLater` pass.

**A failed attempt.** `JoinServer` was made to give a key only for a token that names its id. The honest server of `JoinTest.aServerJoinsKeepsItsIdRenewsItsKeyAndRecoversFromARevocation` was then never counted. It sends the same request as the thief.

**Why no design mends it.** Take one run in which the owner starts a server with the token, and one in which a thief starts the same program with a copy. The cluster gets the same bytes in both, and must count the server in the first. Each part follows from that.

- **The number.** An owner may start a whole zone with one token, so any lower limit leaves real servers out. A token made with `--id` is the limit of one.
- **Keys that outlast the token.** A real server's key must, or it would go missing when its token expired. `revoke-zone` ends them all.
- **An unpinned label.** Its server is the only witness of it, so a false one looks like a true change. A pin is the second witness.

Only a fact from outside can tell the two runs apart. `--id` and pins are such facts, and only the operator has them.
