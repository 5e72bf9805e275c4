# Labels that a query does not name are packed into one key

**The problem.** Only 78% of 2,300 public rules could be registered. Most of the rest need a result whose labels the text does not tell: `without (instance)`, a series beside an aggregate, or a match across servers.
A term's keys, though, are the values of a fixed list of labels.

| option | result |
| --- | --- |
| Keys of names and values, as rankings have. | Every stage would need a second kind of key for sums, and those keys leave out the server's labels, which `without` must keep. |
| Name the labels from the roster. | A query's meaning would depend on which servers there are, which [was given up](compiled-once.md) for good reason. |
| Pack them by a special `label_replace`. | An old agent would find no such label, and add every series into one group: a wrong answer. |
| **A new kind of expression packs them into one label, and a formula unpacks it.** | Relays and digests are as they were. `KeyValidator` unpacks a key, so that no server can speak for another. |

With that, one general join and one general `topk` at the coordinator cover the rest. Each series that reaches them is a key, so they suit thousands of series and not millions. Agents still evaluate the largest part that stays on one server.

**A wrong guess.** The join first took a certain partner as the only one, though a missing server might have another. The property test found within seconds that the truth may then be Prometheus's error,
while the answer had a value. Now the join knows nothing while either side may have unlisted groups, and a tolerance decides over those that reported. That also made it 60 lines shorter.

The comparison with Prometheus found a second fault: a nested `topk` was taken to have only the labels of its `by`, so `sum without (instance)` around it merged groups.

| list, read only after the language was written | rules | accepted |
| --- | --- | --- |
| Ceph's | 58 | 57 |
| six monitoring mixins | 70 | 67 |

## A thousand rules

A server could hold 256 expressions, and now 4,096, since a run of empty readings takes a few bytes. An alert that allows no series needs no second term to show that there are some, which halves the usual rule.

To keep a test quick, what a server is asked "because it lacks a label" first kept the old limit. A simulated thousand rules passed. With real processes, 130 of 992 rules were `over_limit`, since
every rule that tests `job` is of that kind. The limit is gone, and the simulated rules now test labels.

## The agent keeps its own regular expressions

RE2/J in the agent would delete 420 lines and give one dialect. It was not done. The library would no longer need only the JDK, as its users were promised, and a shaded copy exists only after packaging.
Besides, the agent's matcher can be stopped in the middle of a match when an expression's budget ends, and RE2/J's cannot. The agent refuses what it lacks, and a fuzzer holds the two to one meaning.
