# Bug 316: `retire` reported a success that nobody had confirmed

Found by the review of the agent that examined bbc28c73.

**How it showed.** A daemon that no relay had answered logged `Retired` after 0.1 s, and stayed on the roster.

**Cause.** A source starts as not enrolled, which was taken for the confirmation.

**Fix.** It is retired only when an order says that it is not enrolled, in reply to a message that said it was leaving.

**Test.** `HostTroubleTest.aRetirementThatNoRelayHasAnsweredIsNotConfirmed`.

**Cost.** With `retire_on_stop`, an agent that has no relay takes 30 s to stop. So does one that has never been enrolled.

**Attack.** A server that was stopped just after its first hello was told that it was not enrolled, and took that for the confirmation, although its enrolment
might still land. It must now have been enrolled first (`HostTroubleTest.aRetirementIsNotConfirmedWhileTheEnrolmentMayBeOnItsWay`).
