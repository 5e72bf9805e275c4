# One package decides alerts, and nothing calls back

**The problem.** An answer depended on its own pages. The assembler read rows and changed the histories of waits, which hung on the groups of terms. `LatestAnswers.offer` called the page keeper, which later offered the answer again. So the code that `bounded` trusts held 1,800 lines of waits and replays, and a coordinator's threads would have had no seam.

| option | result |
| --- | --- |
| The evaluator hands over only the answers that it gives, and `alert` does all the rest. | Not built. A draft that is held back would no longer count in a wait, and each later change of an answer, such as a late zone, would have to be made again after the verdicts. |
| **The certifier gives an `Assessment`. `Alerts.decide` adds the verdicts, and `Alerts.offer` takes the answer through its pages to delivery.** | Every wait sees the same beats as before. All 534 scenarios and scripts that were run passed unchanged. |

So the evaluator makes two calls, both in one direction. The histories are kept by query, and a thread that takes a query must take them too.

`Result` still has the field for a verdict, since clients get one type. What a page needs besides travels in it as `AlertDecision.Grounds`, which only `alert` can read. `ArchitectureTest` enforces the direction, and that no answer reads a page.
