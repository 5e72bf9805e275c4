# The manual

## The problem

At `0b04e5af` the pages in `docs/` were 420 KB in one folder, and the changelog was 44 KB. Most sentences had been added by the fix of some bug, so pages listed
exceptions where they should have given rules, and used words such as *beat*, *term* and *key* before explaining them. A third of the README was known issues.

## The options

| option | outcome |
| --- | --- |
| Shorten the sentences. | Earlier edits had done so, which is why a stranger could not follow them. |
| Give each kind of reader a folder. | Messages, configs and systemd units name `docs/queries.md`, `agent.md` and `operating.md`, and those paths are installed. |
| **Keep the reference in place, with folders for guides and internals, and rewrite each page.** | No installed path of the reference moves. A page begins with an example, and explains a word where it first uses it. |

What went was repetition, what `--help` and the OpenAPI description already say, the fields of each frame, and old measurements. The table of promises is unchanged.
The changelog now has what users gain and what they must do, in 12 KB, and leaves each bug to [its own entry](bugs/README.md).

## A walk as a new user

On a fresh clone, and on a busy machine, these were followed as written:

| what | result |
| --- | --- |
| The README's commands, except `mvn verify` | They work. The first build took 44 s, with Maven's cache already full. |
| The tutorial, by `testing/packages/tutorial` | It reached its page in 30 s. |
| The packages in a scratch root, with `leeway init`, TLS and join tokens on one host | They work, after the mends below. The units were started by the tests' stand-in for systemd. |
| The guide to deploys, on that cluster with five agents | The tolerant sum was usable at every look, through a restart of an exporter and of an agent, a relabelling, a join, a goodbye and a crash. With two of three servers dead, the autoscaler's query was an error. |
| The guide to incidents, from the archive's `leeway` against `./leeway up` | Every command works. A killed coordinator and a paused catalog looked as its table says. Its other rows were not tried. |
| The Python client in a new virtual environment, and the Java libraries from an outside Maven project | The clients' examples ran, and those of the agent's library and Micrometer compiled. |
| 122 variants of a config, a file of queries, a rule file and two inventories, as editors and Windows save them | None was misread. Two refusals did not name their cause. |

| what tripped | the mend |
| --- | --- |
| `leeway keys token`, run by root in a folder that a coordinator uses, left `tokens` readable only by root. The new token was refused, and a revocation would not have been read either. | A replaced file keeps its owner, if that user owns the folder too. |
| A query with a no-break space, as pasted from a web page, was refused for what looked like a plain space. | Outside quotes it is now a space. |
| An inventory with wrong labels was refused with only the name of a Java class. | The message now names the field. |
| The README implied that `ask` takes its third example, which has a `for`. | It now gives commands to copy, and their output. |
| The steps for several machines left out `chown`, the relay's config, and the variables that `leeway status` needs. | They are there now. |
| No page said how to get the Java libraries, or that a new token must be copied to the coordinators. | Both are said. |
| The rule for dead hosts was not a whole file, so it could not be applied. | It is one now. |
| `pip install` left untracked files in the checkout. | They are ignored. |

One blemish is left. The command line prints the finite end of an open interval with all of its digits.
