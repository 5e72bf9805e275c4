# Limits at the receiver

## The problem

The only limit on a series' labels was in the agent's own builder, which the library's public API can go round. A review also showed that
a zone could enrol an id that the inventory expected elsewhere, and could name any server in a key. We reproduced the first two with a real
agent, relay and coordinator in one JVM, a real Alertmanager and security on, and the third in the simulation.

One agent reports one series with 3,000 non-ASCII label names to `disk_pct > 90`, and another server's alert then becomes true:

| | before | now | now, with the most that is allowed |
| --- | --- | --- | --- |
| the other alert reaches Alertmanager | not in 90 s | 1.8 s | 0.7 s |
| its history | no reply in 10 s | 25 ms | 37 ms |
| `/metrics` | no reply in 10 s | 61 ms | 66 ms |
| `/metrics/queries` | no reply in 10 s | 12 ms | 32 ms |
| `/v1/alerts` | no reply in 10 s | 21 ms | 42 ms |
| the agent's own alert | bounded and firing | unknown, `over_limit` | firing |

The last column has 35 series of 64 such names, all new at every beat. Each column is one run on a busy machine, and the first row depends
on where in a beat the value rose. The program that took the times was not kept. We did not run the older code until it ran out of memory.

## Decisions

Only the chosen options were built. The others lost by argument.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Where is a key limited? | In `ExpressionReading.of`, which agents and relays both use, and in `Key.read`. | In `Key`'s constructor. An honest agent would need code to catch the refusal, and a relay adds an id to a key that is at the limit. |
| How is an illegal name exported? | By an escape that depends on that name alone. | By adding a prefix until the name is free. That took cubic time, and gave `{a:b="1"}` and `{a_b="1"}` one track. |
| What of a group's `severity`, if the query has one? | It is renamed. | Overwriting it, as before, made two groups one alert. |
| What gives way when the history's index is full? | The stalest track of the query that takes most. | The oldest points of all queries, as before. The stalest track of any query: that ends the history of a query that is only read now and then. |
| Who checks whose key it is? | Relays and coordinators, with one class. | Coordinators alone: a tally does not show which agent lied, so its neighbours would be missing too. |
| What may a key say of a label? | Anything if the server lacks it, and otherwise the server's value or none. | Asking the query's schema. Relays know no queries, and a server that is free to lack a label is also free to claim it. |
| When may a zone enrol an expected id? | When its pins allow the inventory's labels. | When the agent's labels equal the inventory's. Any drift in a label such as `pool` would then keep an honest server out. |
| And if the id was taken before the load? | The load warns, and retiring the source puts it back where the inventory says. So the catalog now keeps the inventory's labels. | Retiring it by itself. One misspelt site would then empty a zone. |

## Other attacks that worked

| attack | before | now |
| --- | --- | --- |
| An agent has the label `instance="b1"`. | It was selected and grouped as that server. | `instance` is always the id. |
| An agent has 300 disks that are fuller than anyone's. | No other server's alert was listed. | The worst series of each of 100 servers is listed too. |
| An agent reports 450 new groups at each beat. | Every group's `for` began again, so another server's alert never fired. | Only groups that have gone are forgotten. |
| An agent's pages cannot be decided, and it adds more. | Alertmanager was sent them all. | None is started beyond 1,000. Ending the old ones would end pages without evidence. |
| An agent begins a new edition of its dictionaries in every report. | The relay kept 64 editions. | It keeps 240 KB of names. |
| An agent sends 20,000 valid hellos at once. | They drew orders without limit. | 2,000 datagrams a second are heard. |
| A relay asks to enrol 400,000 members a frame, within its quota of bytes. | Each frame held the thread for 1.2 s. | A frame has 600, and takes 2 ms. |

Three more were found by reading, and [got their tests later](bugs/bug-1692-older-fixes-without-tests.md): groups of sources or sets of labels whose hash codes collide, a batch of a million moves, and tallies
that are few in values but large in bytes.

## Wrong guesses

- **That a quota of time is unfair,** as [an earlier entry](damage-stays-local.md#wrong-guesses) says. A thread's own processor time does not run during a pause.
  A zone now has half of the thread, with 2 s at once. It is so much because an honest zone of 20,000 may be all that a coordinator has.
- **That the quota of time would be enough.** With it, the flood of applications fell only from 66% of the thread to 56%, and a frame still took over a second.
  The limit on a frame mended that. The flood can still take its half.

## Not done

The quota covers reading a zone's frames, and not the summaries and answers that they cause. The history's ring is still shared by all queries.
The fingerprint of a member is a CRC, so an agent can forge labels that its relay takes for the roster's. The coordinator then refuses the tally,
and that agent's whole group is missing.

    mvn -Dquick -pl coordinator/server,testing/simulation -am test -Dsurefire.failIfNoSpecifiedTests=false \
        -Dtest='StolenCredentialTest,Hostile*Test,HistoryTest,RelayQuotaTest,AgentExpressionsTest,ReadingsCodecTest'
