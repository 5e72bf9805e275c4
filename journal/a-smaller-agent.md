# A smaller agent

**The daemon takes 8 to 9 MB less, and misses its targets of 50 MB with gauges and 75 MB with series.** It runs without the command line's parser, and its logs are set up in code.

## The problem

An agent took 74 MB with a host's gauges, beside 19 MB for vmagent. An idle JVM is 35 MB. Of the 3,000 classes that the daemon loaded, 170 were the parser's,
500 were the log's with its reader of XML, and 256 were the reader of TOML.

## The options

Each row is one run of 50 to 60 s, with real agents side by side on a busy machine. The series are the 2,800 of `testing/tools/agent-cost.py`. Figures are resident MB.

| option | gauges | series | |
| --- | --- | --- | --- |
| before | 74 | 85 | |
| trimming the native heap | 72 | 84 | The option is missing from early JDKs of 17, which would then not start. |
| that, with a heap that starts at 3 MB and shrinks at once | 69 | 80 | With series it took 2.1% of a core in place of 1.5%. |
| a class archive alone | 70 | 82 | The parser's classes are too old to be archived. |
| **no parser, and no XML** | 67 | 78 | Chosen. |
| that, with only the agent's package on the class path | 64 | 75 | This is what a server has. |
| that, with **a heap that starts at 6 MB** and trimming | 62 | 73 | The heap was chosen, and not the trimming. |
| that, with the tight heap in its place | 60 | 70 | |
| that, with a class archive | 59 | 67 | It saves 1 to 3 MB. It must be made again for each JDK and release, so it was left out. |

A prototype had reached 46 and 70 MB. It had a stand-in for the reader of TOML, and no reloading, OTLP or page of metrics.
We kept the library, since its errors name their line.

## After 15 minutes

These four ran side by side, with all the jars of a release.

| | gauges | series | processor time |
| --- | --- | --- | --- |
| before | 74 | 97 | 0.24% and 0.78% of a core |
| after | 66 | 88 | the same |

With series the agent goes on growing while its recording of samples fills. A native image was not tried.
