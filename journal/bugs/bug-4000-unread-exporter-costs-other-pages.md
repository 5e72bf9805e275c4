# Bug 4000: an exporter that no server has read costs the pages of its server's other exporters

It came with a mend of [bug 3300](bug-3300-copy-under-another-job-is-left-out.md), and went when that was undone. No release had it.

**How it showed.** Three real agents each read pages under the jobs `node` and `haproxy`, and some had a job `varnish` on a port where nothing listened. One server was at fault in the node's metrics, and all three in HAProxy's.
A real Prometheus read the same targets, `leeway apply` loaded the same 13 firing rules, and both sent to one Alertmanager. Each cell is one run.

| `varnish` cannot be read | rules that paged as in Prometheus at cdcffc1eb | with the mend of 3300 |
| --- | --- | --- |
| on any server, as with a mistyped port or an exporter that is not installed yet | 13 | 8 |
| on the one server that has it, which is the one at fault | 13 | 9 |
| on that server since its start, while the others read theirs | not run | 13 |

The rules that were lost were an `avg by (instance)` of the processors' time, a `sum by (instance)`, a `sum by (site)`, a `max`, and in the first row a ratio of errors. Rules on each series paged, as did those that name or keep `job`, and `up == 0`.
In the first row the lost alerts were unknown. In the second, three were clear on `reported`, since a rule's tolerance covered the server. An instant query of `sum(node_load1)` was refused in both.
In another run of the second row, `LeewayAlertUnknown` came after 117 s, and named the server and the lost alerts. With `metrics = ["varnish_*"]` on the input, the first row lost no page.

**Cause.** Nothing that has been read shows that `varnish` is not a second node exporter, so with that mend the server cannot vouch for an aggregate across jobs. Its only way to say so is to be missing, which also drops the values that it has.

| option | why, or why not yet |
| --- | --- |
| **Go by the jobs' names again.** | Chosen. It opens bug 3300 again, where a bounded sum is silently short. |
| Let a condition of one server go by the inputs that can be read. | It saves the rules by `instance`, but they can then be wrongly firing or clear with nobody missing. |
| Report an open interval. | It decides a `max`, but no mean or ratio, and no tolerance covers it, so the page would never end. |
| A reading says that it may lack an input. The server is named as missing, and its values count in `reported`. | It is true, and loses no page. It changes what `reported` and a missing member mean, to last reports, excuses, holders and every checker. It is the one to build. |

**Why the mend was undone.** It lost 4 or 5 of 13 pages to one mistyped port, whereas bug 3300 needs two copies of an exporter and misleading names. The code that judges unread inputs is that of cdcffc1eb again, and the mend is kept as [a patch](../patches/unread-exporters.diff).
The last option [has since been built](../unread-inputs.md#agents-go-on-and-answers-show-the-doubt), at the coordinators, and the trial repeated.

**Tests.** `UnreadInputsTest.anExporterThatNoServerHasReadCostsNoPageOfAnotherInput` and `norDoesItOfARuleThatNamesOrKeepsTheJob`.
