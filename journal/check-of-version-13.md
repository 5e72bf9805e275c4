# The check of version 13

An independent test of fb4b3ceaa and of the mends that followed it, against [what is now promised](promises-of-version-13.md). It had four cores of a machine whose load was 100 to 190.
The recorder is a checker that is kept beside the checkout. It runs 30 servers in three zones under a seed's faults, records all that clients send and get, and takes the truth from the values that it handed to the agents.

**In 15 records, no bounded answer was wrong, no acknowledged write was lost, and no timestamp went back. But only four were free of breaches, and none is of the final code.** A script showed a bounded answer that should not have been.

## Faults of the product

| bug | what happened | seen in | now |
| --- | --- | --- | --- |
| [4140](bugs/bug-4140-an-old-end-ends-a-regions-page.md) | A page that opened in a cut-off region was ended every 15 s from outside. | 30003, 30004, 30006 | Mended. It did not show in 31003, with four cuts. |
| [4300](bugs/bug-4300-history-prefers-an-unusable-answer.md) | The history gave the unusable one of two answers for an instant. | 30005, 30008 | Mended. |
| 2030 | An alert was clear without a group whose only server had fallen silent while its relays were cut off. The query had stood all along. | 30004 | Mended, it seems. A run with the same options did not repeat it. |
| [4240](bugs/bug-4240-faults-from-the-check-of-version-13.md) | A coordinator left out the groups that only a missing server last had, and gave the answer as usable. | 30001, 30010, 30011, 33001 | Open. |
| 4241 | Pages that had ended came back for 2 s when a cut healed. | 31004 | [Mended](bugs/bug-4241-a-region-revives-pages-beyond-its-cut.md). |
| 4242 | A healthy server was down for one beat, as its relays' cut healed. | 31004 | Open. |
| [4102](bugs/bug-4102-a-profile-hid-a-twin.md) | Twins that were known counted for one beat, with no fault. | a script's control | Mended. It showed in four of four runs before, and in none of three after. |
| 2302 | `partial` counted a new server that was also missing, with no gauge in the query. | 30003, 33001 | Open. |
| | With only the frames' version raised, an old coordinator that was left running did not stop. | the upgrade | Mended by raising the stored version too. |

## The records

Most were judged again after the changes below. The options are those of the recorder's `run.py`.

| seed | commit | options | breaches |
| --- | --- | --- | --- |
| 30001 | fb4b3ceaa | with only the old faults | 4240; late withdrawals |
| 30002 | fb4b3ceaa | the same, and `--focus retire enrol relabel` | none |
| 30003 | fb4b3ceaa | `--seconds 60 --drills outage region overload` | 4140, 2302; the roster; late withdrawals |
| 30004 | 1d545ce44 | `--seconds 100 --regions --focus region outage` | 4140, 2030; an exception in a log |
| 30005 | 1d545ce44 | `--seconds 90 --coordinators 7 --drills outage` | 4300; late pages and withdrawals |
| 30006 | 1d545ce44 | `--seconds 90 --jitter 20 --drills region` | 4140; late pages |
| 30007 | fd72311f9 | `--seconds 90 --focus relay cold_start lose_state --drills overload` | late withdrawals |
| 30008 | fd72311f9 | `--seconds 110 --focus ambush fail_target restart_daemon` | 4300; late withdrawals |
| 30009 | fd72311f9 | `--seconds 70 --sparse --focus outage --drills outage region` | none |
| 30010 | 3f44de22e | `--seconds 50 --many-keys` | 4240; a late withdrawal |
| 31003 | 3f44de22e | `--seconds 60 --focus region --drills region` | none |
| 30011 | 3f44de22e | `--seconds 110 --focus swap enrol relabel retire take_out` | 4240 |
| 31004 | d06dded9d | `--seconds 100 --regions --focus region outage` | 4241, 4242 |
| 32001 | d06dded9d | `--seconds 90 --regions --focus region restart_daemon lag` | none |
| 33001 | d4ddcb59a | `--seconds 90 --drills outage` | 4240, 2302; late withdrawals |

Of 133 breaches that were forged in the record of 30003, 130 were noticed, including all those of new or changed rules. The other three are of old rules on clearing an alert, and were not traced. In 33001 it was 126 of 127, and the other was one of those three.

The other breaches have these causes.

| breach | cause |
| --- | --- |
| late withdrawals | The command line withdrew an answer over 0.3 s after it had expired. In the first breach of each record, it had waited 0.26 to 0.47 s for a core. The limit is unchanged, so idle cores must settle this. |
| late pages | In 30005, seven coordinators restarted on four cores, and pages that they had saved came 26 s later (1141). In 30006 they took 4.7 s, while 300 queries were being put. |
| the roster | In 30003, a running server was retired while its relays were paused. One answer had it as joining, and a later one for the same instant left it out. It enrolled again within the two beats that are promised. |
| an exception in a log | ZooKeeper logs a `NullPointerException` for a connection that comes before it serves. It did no harm, and now has a rule of its own, so that it hides no other. |

## What changed in the recorder

No limit of time or width was raised. [A second reader](changed-checks.md#a-second-reading-of-the-recorder-the-late-agent-and-the-audit) found one of these changes looser than its promise.

It has five new faults: a long outage of the catalog, a region's cut, a coordinator's lost `state_dir`, coordinators that run for only 12, 7 and then 4 ms in every 100, and a change of a region's query during its cut.
A *drill* makes an outage, a cut or an overload with no other fault but a server's, since the promises of time hold only then. [The list of promises](promises-of-version-13.md) names the new rules, and each has a forgery.

| old rule | change | why |
| --- | --- | --- |
| `no_heard_server_is_left_out` | Answers of one beat may differ by a joining server, but only if those that lack it name its zone in `unheard_zones`, and are not bounded. | The manual promises just that. The forgery leaves the zone unnamed. |
| `coordinators_agree_on_the_roster` | They may also differ by a server that was relabelled or said goodbye while the catalog was away, on the same terms. All that heard the zone must agree, and the rule of labels goes by those. | Without the catalog, only the zone's relays can tell of that. |
| the roster of a cut-off site | Truth may go by the servers that the coordinator inside lists for it. | Those outside cannot hear who joins there. Seed 31003 gave hundreds of false alarms for a running server that had been retired, and had enrolled again inside. |
| `reported_of_partial_windows_leaves_out_the_missing` | `lo` and `hi` may count a missing member that is heard and `warming_up`. Any other missing member must leave the interval open. `reported` is judged as before. | The whole interval is of all the members, and the old rule held it to those that reported. |
| how long a daemon's page stands | A slow read is timed from its own first packet. | It was timed from another page's later read, so a read of 2 s passed for a quick one (30005). |

The new rules had these mistakes at first, and each gave false alarms.

- A summary was held to every beat until its `expires_us`. It stands only for one coordinator's answers, and its last expires after the next beat. The manual said the same wrong thing.
- A coordinator was expected to fetch every answer of its peers. It asks only for times that no usable answer of its own covers, and keeps only its last answer for an instant.
- An alert with a `for` was expected to be unknown as soon as a group's last server fell silent. It is rightly clear while an earlier failure is in its window.
- An instant query was expected to fail whenever a server was missing. A condition that fails whatever that server holds is rightly answered.
- `LeewayAlertUnknown` was expected to name an alert at once. An open page of the same reason gains names only when it is next posted.

**It does not check** servers that join during a drill, a coordinator's loss inside a cut, the order of shedding below watched queries, admission, `reported` of a window over answers, transitions, or hours.

## Upgrades, the README and the packages

| check | result |
| --- | --- |
| 295e4b20d to fb4b3ceaa, and to d06dded9d, by the documented steps | Three hosts with keys had two zones, five old agents, a rule file and four open pages. Answers were bounded 10 to 14 s after the restart, with old agents and old catalog members. No page ended, and the backups before and after agreed. An old agent then joined with an old token, and a dead one paged. |
| fb4b3ceaa to 2c505cd9d, by `testing/upgrade/upgrade.py` | It passes, and a conversion under an old coordinator's writes kept all 160. |
| The README's `up`, `ask`, `query add` and `watch`, on a fresh clone | They work as written. |
| The Debian packages, by `testing/packages/run`, and the archive with its checkout moved away | They answer a query, and the archive's cluster flags a killed agent. |
| What fb4b3ceaa stores | Its catalog, backup, timeline, saved pages, outliers and catalog position, and an agent's four files, are now samples that tests open. |

## The scripts of earlier bugs

They ran at idle priority, on builds from fb4b3ceaa to 2c505cd9d. These are the folders that no other test ran.

| folders | clean | the others |
| --- | --- | --- |
| clients, limits, record, storage, values | 45 of 47 | `reported-includes-the-missing` takes a true interval over all the members for one over those that reported. `k1603` waits for a cloned folder to run, which it refuses to do. |
| inputs, members, newcomer, operator, rules | 83 of 83 | |
| earlier releases: admitted, agent, alerts, answers, cells, public | 65 of 66 | `unconfirmed_ranking_has_closed_ends` waits for answers to stop without the catalog. |
| earlier releases: catalog, and part of links | 14 of 15 | `L4DroppedSeriesLinger` calls the history in memory, which is gone. **The rest of links, and living, lossy, membership, outside, security and simulation, were not run.** |

Seven were clean only at a second run. One was `m03`, after the mend of 4102. Five needed an exporter or an old checkout, and one had a race in its own proxy.
