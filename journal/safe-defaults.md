# Defaults that hid a wrong result

## The problem

A reading of the code for defaults under which a careful user is misled found three.

1. Prometheus's API tolerated 5% or one missing server unasked, and said so only in `warnings`. KEDA and `promtool` drop those. With one of three servers dead, `sum(free)` was a success at 330, where the fleet had had 660.
2. A coordinator took its clock to be good to 1 ms unless told otherwise, and neither `init` nor the example config told it. An error that all coordinators share cannot be caught.
3. `leeway init --zones ams` pinned nothing, and nothing said so. `keys zone ams`, run again to renew a certificate, removed the pins that there were.

## Instant queries

| option | why not |
| --- | --- |
| no tolerance for range queries either | Every graph of a large fleet would be empty, since some server is always missing. A person reads a graph, and Grafana shows the warning. |
| tell Grafana from a program by its headers | Grafana's alerts are programs too. |
| no tolerance, but leave out the groups that lack a server | It was the first version. `sum by (instance)` then succeeded without the dead server's row, which is the same short result. |
| **no tolerance at an instant, and a 422 if anything is left out for a missing server** | Chosen. The parameter `tolerate` restores the old behaviour for a whole data source. |

A stat and a graph of one expression are now two questions, and take two of a coordinator's 128 places, unless the data source has the parameter.

## The clock

| option | why not |
| --- | --- |
| default to `chrony` | Without chronyd the process would start and never answer. An upgrade would find that out after every coordinator had been replaced. |
| use chronyd if it replies, and 1 ms if not | The promise would be made silently, on just the hosts that cannot keep it. |
| **refuse to start on a network without the setting** | Chosen. The exit code is 2, which the unit does not restart. `init` and the example config write `"chrony"`, and the package recommends it. |

A coordinator whose addresses are all on loopback keeps 1 ms, as does the package as installed. Its processes share one clock, so its error only shifts the timestamps, and a first trial in a container needs no chronyd.

`testing/clock/chrony.py` runs chronyd 4.3 with `-x`, following a second one. The coordinator answered while that was synchronised, and not once it had stopped, while it found the clock 2 s off, or while it followed only its own clock.
It answered again afterwards. No fault of the product showed.

## Pins

| option | why not |
| --- | --- |
| pin `site` to the zone's name unasked | A zone may be several sites, and a region cannot be guessed. Existing scripts would enrol nobody. |
| refuse a zone with no pins | It breaks every script that makes zones, also where servers have no such labels. |
| **`--zones REGION/SITE`, `--region` and `--site`, and a warning from the command and the status** | Chosen. The manual shows only these forms. |

`keys zone` now changes only the labels that it names, and prints each pin that goes. Making `--label` only add values was rejected, since a script that narrows a zone would then leave it wide.
`keys hosts` had the same fault, and now adds.

## An independent test

On real processes, with one server of three dead, eleven kinds of instant query were each a 422, and three that the dead server could not change succeeded. Pins and the mark of an untrusted zone outlasted `keys zone`.
`maintenance extend` shortened no window, took in no new server, and outlasted a restart. Dry runs of `apply --prune` said what the real ones did.
Three alerts on sums and means of every triple of NaN, both infinities, ±1e308 and 3 were never wrong. Each was unknown for 37 of the 56, all of which mix infinities, NaN and such huge numbers, or have -1e308.

The bugs that had become assumptions were read again. [1689](bugs/bug-1689-conversion-is-not-exact.md) and [2502](bugs/bug-2502-lopsided-paths-shake-a-clock.md) have no sound argument, and are known issues again.
