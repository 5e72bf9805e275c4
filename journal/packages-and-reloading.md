# Packages, and reloading a config

## Packages

The archive took four commands by hand on each host, and put ZooKeeper and Vert.x on every cache server. Now jdeb builds two packages.

| package | size | has |
| --- | --- | --- |
| `leeway-agent` | 14 MB | the `leeway` command, with the agent, the relay and the client commands |
| `leeway-server` | 24 MB | only the further jars and units. It depends on the first |

- **One command.** A separate `leeway-agent` program would need no test of which jars are there, but documents and scripts would have two
  spellings. So `Leeway` leaves out four commands when the servers' jar is missing.
- **The servers' jars are listed, and the agent gets the rest.** A new dependency that nobody lists then makes a package larger, and breaks nothing.
- **Half of the agent's package is fastutil,** which the relay and `apply` bring in through `leeway-model`.
- **Nothing starts at install,** against Debian's habit. The default catalog would found a cluster of one on a host that was meant to join another.

`testing/packages/run` installs both with dpkg, on overlays in its own namespaces, so it can be killed or run twice and leaves nothing. It runs each
unit's command as the unit's user, without systemd, so the units' sandboxing is checked only by `systemd-analyze verify`. It takes about 25 s.

lintian 2.116 finds no errors (`lintian cli/target/*.deb`). The copyright file says that the project has no licence yet. It warns that there is no manual
page, that the changelog is not compressed at gzip's highest level, that uPlot's jar has no code, and of a class for Java 23 in Bouncy Castle's jar.

## Reloading

A changed file replaces the whole daemon, or the whole relay, inside its process. Changing each setting in place would save the beat or two that
this can widen. But new labels or gauges need a new incarnation anyway, and each setting would need code and tests of its own. One path also gives one
rule for failure: parse first, and if the start then fails, start the last good config again.

The file is polled, as key files already are. SIGHUP would need an internal class of the JDK, and a further step in every deployment tool. A text is
tried only after two polls have read the same, since half of a file can be a valid config with fewer labels.

Relays' names are looked up again without replacing anything, because addresses change with no operator present to choose the time.
