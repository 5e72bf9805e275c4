# A write names what it replaces

**The problem.** A write that was held up could undo a later one ([bug 106](bugs/bug-106-late-write.md)). For clients that named no sequence, the coordinator guessed one from
the connection's age, retried up to 16 times, and the catalog kept a day of keys. Two tests still failed, and no patch could mend them: a plain request that a proxy delivers late
is, byte for byte, a new request. The retry also made a new fault (1443). It yielded only to the same token, so one token's late write replaced another's. The console
named no sequence, so *Change bound* undid another operator's edit and brought back a deleted query. Nothing recorded who had changed what (1445).

**Options.** All were decided by argument.

| option | verdict |
| --- | --- |
| Keep keys for longer | It does nothing for a write that was given up, of which the catalog never saw a try. |
| A deadline in each write | It needs the client's clock, and a write can still undo a later one within the deadline. |
| `If-Match` with each thing's revision | It is the usual way, but a write that repeats what is in force leaves the revision alone, and so would not overtake one that was given up. A deleted thing has no revision either. |
| Demand a sequence of every write | It is the simplest, but the first `curl` of every tutorial fails. |
| **Demand one only of a write that could undo something** | Chosen. |

**The design.** `Edit` says what a command would do to each thing: its text before and after. `WriteOrder` judges and logs from that alone, so the rule for plain writes and
the log of changes are one piece of code. The guess (`WriteSequence`), the retries, the number for each token and the day of keys (`UndatedKeys`) are gone.

- A write that changes nothing still counts as a write of its thing. Otherwise put A, a put of B that is given up, and put A again would end as B.
- Deleting what does not exist is remembered too, since it may follow a creation that was given up.
- Deleted names are counted and not timed, so no clock plays a part. The last 100,000 take 800 KB of a snapshot. They are kept apart from the numbers of ordinary writes, of which a
  script that puts 50,000 queries would otherwise push out all in one run.
- Every coordinator logs as it applies the log. The one that served the request may crash first, and does not know the old text.
- The console reads the query again when it saves, compares revisions, and writes with that read's sequence. With the sequence of its list, which is up to 30 s old, any script that
  repeats its puts would have caused false conflicts.

**A wrong guess.** Every reply gave the sequence at the moment of sending. For a read that can include a write which the reply does not show, so a careful client could still
undo it. A read now gives the sequence from before it began.

**What it costs.** Plain scripts that replace or delete must send one header. A token that writes one query without pause can keep others from changing it, which the
retry had prevented. It could always put its own text back, so the remedy is the same: revoke it. `aTokenThatKeepsWritingAQueryCannotKeepAnotherFromChangingIt` demanded the old
behaviour, and now demands the refusal. The tests of the day of keys went with it, and `aPlainTryIsRefusedHoweverLongAProxyHeldIt` passes.

A plain load of the inventory that only adds servers is refused too. It looks like a creation, but one that was given up would add them after a later load had said that they do not belong.

With the retries in the client, many clients that put one costly query each paid for its rehearsal at every try, and `HostileClientIT` ran out of time. A put that is already stale when its turn comes is now refused before that.
