# Bug 6065: a rotation of keys hid a server that was refused

Found by an independent test of the operator's tools. A running server had a label outside its zone's pins, so the sum was widened. After `add`, `switch` and `drop`, the sum was bounded at 1 where the fleet had 1,001.

**Cause.** Relays renewed only the keys of enrolled servers. After `drop` nothing from the refused one was authentic, and its run was forgotten. A full zone, or an id that another zone has, would have done the same.

**Fix.** A relay also renews a key if it has a run with that id and salt which has not ended. Answers miss such a run, so a rotation still ends every key that operators cannot see.

**Cost.** A stolen key of a refused server now outlasts a rotation while its agent runs, until `revoke-source`. A server that has only a join token is still forgotten once `drop` has ended that token, and `leeway status` warns of the token.

**Test.** `JoinTest.aRefusedServerRenewsItsKeySoThatARotationDoesNotHideIt`.
