package io.leeway.relay;

import io.leeway.link.Assignment;
import io.leeway.link.RosterRequests;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.datagram.Hello;
import io.leeway.protocol.time.CatalogTimes;
import io.leeway.protocol.time.ReportTimes;
import io.leeway.protocol.time.TimeFix;
import io.leeway.relay.SourceState.Incarnation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The agents that say hello to a standby. One of them may be unable to reach the active relay, and
 * answers must then miss its server, so the standby tells the zone's owner of them.
 *
 * <p>It applies at once for a server that is not enrolled. It relabels none, since the active relay
 * may know better. An enrolled one that goes on saying hello is passed on as a twin instead, which
 * gives it a stand-in if the roster describes it otherwise, and keeps it from being retired.
 */
final class OverheardAgents {
  private static final int MAX_AGENTS = 2 * Zone.MAX_SOURCES;

  /** An agent that says hello for so many leases is not just waiting for a failover to end. */
  private static final int LEASES_UNTIL_STRANDED = 2;

  /** One run of an agent, whose hellos have come without a long pause. */
  private static final class Caller {
    private Incarnation run;
    private final long firstHeardAtUs;
    private long heardAtUs;
    private long passedOnAtUs = Long.MIN_VALUE / 2;

    Caller(Incarnation run, long nowUs) {
      this.run = run;
      this.firstHeardAtUs = nowUs;
    }
  }

  private final SourceTable sourceTable;

  /** In the order in which they were last heard. */
  private final Map<String, Caller> callers = new LinkedHashMap<>();

  private final Map<String, Caller> unsent = new LinkedHashMap<>();
  private long sentAtUs = Long.MIN_VALUE / 2;

  OverheardAgents(SourceTable sourceTable) {
    this.sourceTable = sourceTable;
  }

  void onHello(Hello hello, long salt, Assignment assignment, long nowUs) {
    String id = hello.source();
    forgetBefore(nowUs - assignment.timetable().leaseUs() * LEASES_UNTIL_STRANDED);
    Caller caller = callers.remove(id);
    if (hello.leaving()) {
      unsent.remove(id);
      return;
    } else if (callers.size() >= MAX_AGENTS || unsent.size() >= MAX_AGENTS) {
      return;
    }
    if (caller == null || caller.run.id() != hello.incarnation()) {
      caller = new Caller(Incarnation.of(hello, sourceTable.intern(hello.gauges()), salt), nowUs);
    }
    caller.heardAtUs = nowUs;
    callers.put(id, caller);
    if (isNews(caller, assignment, nowUs)) {
      caller.passedOnAtUs = nowUs;
      unsent.put(id, caller);
    }
  }

  /** Sends what is due, and returns when to be called again. */
  long poll(TimeFix now, Consumer<RosterRequests> owner) {
    long nowUs = now.monotonicUs();
    if (unsent.isEmpty()) {
      return Long.MAX_VALUE;
    } else if (nowUs < sentAtUs + ReportTimes.ROSTER_BATCH_US) {
      return sentAtUs + ReportTimes.ROSTER_BATCH_US;
    }
    unsent.values().removeIf(one -> nowUs - one.heardAtUs > CatalogTimes.APPLICANTS_KEPT_US);
    List<Member> joining = new ArrayList<>();
    List<Member> enrolled = new ArrayList<>();
    Map<String, Long> heardByUs = new HashMap<>();
    unsent.forEach(
        (id, caller) -> {
          if (positionOf(id) < 0) {
            joining.add(caller.run.member());
            heardByUs.put(id, now.at(caller.heardAtUs).latestUs());
          } else if (caller.heardAtUs >= nowUs - 2 * ReportTimes.ROSTER_BATCH_US) {
            enrolled.add(caller.run.member());
          }
        });
    new RosterRequests(joining, List.of(), heardByUs, now.time().widthUs()).split().forEach(owner);
    RosterRequests.ofTwins(enrolled).forEach(owner);
    unsent.clear();
    sentAtUs = nowUs;
    return Long.MAX_VALUE;
  }

  private boolean isNews(Caller caller, Assignment assignment, long nowUs) {
    int position = positionOf(caller.run.member().id());
    long leaseUs = assignment.timetable().leaseUs();
    long callingForUs = nowUs - caller.firstHeardAtUs;
    if (position >= 0
        && assignment.sources().get(position).fingerprint() == caller.run.fingerprint()) {
      return callingForUs >= LEASES_UNTIL_STRANDED * leaseUs
          && nowUs - caller.passedOnAtUs >= leaseUs;
    }
    // The active relay answers an agent that it hears well within this, which ends the hellos.
    long patienceUs = assignment.timetable().beatUs() / 4;
    return (position < 0 || callingForUs >= patienceUs)
        && nowUs - caller.passedOnAtUs >= patienceUs;
  }

  private int positionOf(String id) {
    SourceState source = sourceTable.find(id);
    return source == null ? -1 : source.position();
  }

  private void forgetBefore(long cutoffUs) {
    Iterator<Caller> oldest = callers.values().iterator();
    while (oldest.hasNext() && oldest.next().heardAtUs < cutoffUs) {
      oldest.remove();
    }
  }
}
