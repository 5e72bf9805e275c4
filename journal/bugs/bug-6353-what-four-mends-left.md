# Bug 6353, 6354, 6355 and 6356: what four mends left

Each was seen by reading, by whoever made the mend. 6353 is mended, and the others are *open.*

| bug | left by | what can happen |
| --- | --- | --- |
| 6353 | the mend of 6069 | A metric's new range is acknowledged a beat or two before answers use it. |
| 6354 | the mend of 6065 | A refused server that has only a join token is no longer missing once a rotation has dropped that token. |
| 6355 | the mend of 6060 | An agent whose disk hangs or is read-only, or that crashes within one write, forgets a new sender. Its page can then end. |
| 6356 | the mend of 5405 | A dry run checks each query alone, so it can pass a file whose queries do not fit together. |

## 6353

The reply now waits for the latest roster's beat, but only while the range in force does not hold the new one. A new metric or a narrower range makes no answer false, so an `apply` of those is as quick as before. A wider range takes a beat or two.
`TruthfulRepliesTest.aWiderRangeIsAssumedByTheFirstAnswerAfterItsReply` shows it.

## 6354

`JoinTest.aRefusedServerWithOnlyATokenStaysMissingThroughARotation` shows it, and is expected to fail. After the drop, its requests are a stranger's. A relay could give a refused server a key, but a token that is refused for its labels would then outlast its own end.
Or it could keep the run missing for good, which lets one mistyped label widen every answer until an operator acts.

## 6355

`SendersFileTest.aDiskThatTookNoWriteCostsNoSender` shows it, and is expected to fail. The next run reads the same bytes as after a run with no senders. A mark that each run makes at its start would show that, but would hold pages for a day after every crash.
The catalog's profile of the server lists its pushed names, and is the place to start.
