# Bug 2323: a server with keys from between `add` and `switch` could not enrol after `drop`

Found by an independent test of the operator's tools, with real processes. It is what bug 2012 left.

**How it showed.** Two such servers started after `drop`. A sum of 601 was bounded at 1, and nothing warned of them.

**Cause.** The agent sealed its datagrams with its first key, which had been dropped. Its requests passed with the second, but a relay renews only enrolled servers.

**Fix.** A relay gives such a server a ring of only the key with which it has just proved itself. That is no new secret, so a rotation still ends the keys of servers that are not enrolled.
It works for agents of earlier releases too.

**Test.** `JoinServerTest.aServerThatWasOffFromAfterAddIsLeftWithOnlyTheNewerOfItsOwnKeys`.

**Cost.** None. The agent must be able to write its key file, as for any renewal.
