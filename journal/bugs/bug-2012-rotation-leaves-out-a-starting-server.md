# Bug 2012: a server that started between `rotate switch` and `drop` could not enrol, and no answer missed it

Shown on real processes by an independent test of the operator's tools.

**Cause.** The relay accepted its old key, but sealed the challenge with the new one. Only an enrolled server gets the new key.

**Fix.** A relay answers with the key that the agent used, for as long as it accepts that key.
That alone took away the unreadable packet that prompts an agent to renew, and a hurried `drop` then locked one out. So the relay also sends one packet with the new key.

**Test.** `PacketCodecTest.aServerThatSleptThroughTwoStepsOfARotationIsStillHeardAndAnswered`.
