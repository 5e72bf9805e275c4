# Bug 2690: the bench judged an alert's state wrong

**Open.** In one of three runs with 12,000 changing servers of series, the bench judged the state of one widened answer to an alert wrong. Whether Leeway or the judge is at fault has not been traced, and no remedy is known.

Found by [a measurement of the final code](../cost-of-the-fixes.md), `8b587f37`, in the run whose host was most crowded. Only the start of the message was kept: `alert: it was not firing: AnswerDetails[labels={}, status=WIDENED, lo=`. Three runs of `149041e4` had no offence.

**Test.** No short, deterministic test can show it until its cause is known. `./leeway bench --series --living --sources 12000 --queries 5000 --seed 44014 --seconds 30 --warmup 50` showed it.
