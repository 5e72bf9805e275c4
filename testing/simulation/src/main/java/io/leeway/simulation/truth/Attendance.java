package io.leeway.simulation.truth;

import io.leeway.link.evidence.Digest;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.datagram.ReportRequest;
import io.leeway.protocol.time.Dating;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.RelayHost;
import io.leeway.simulation.world.Timeline;
import io.leeway.simulation.world.Wiretap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Which servers' reports of each instant reached which relays, as seen on the wire. */
public final class Attendance implements Wiretap {
  /** A datagram crosses a healthy site within this. */
  private static final long PROMPT_US = 500;

  private record ZoneAt(String zone, long instantUs) {}

  private record SourceAt(String source, long instantUs) {}

  private record RelayAt(Biography.RelayLife relay, long instantUs) {}

  private final Timeline timeline;
  private final Map<Long, Set<String>> heardAnywhere = new HashMap<>();
  private final Map<RelayAt, Set<String>> heardByRelay = new HashMap<>();

  /** The servers that had been heard by each relay that ended a zone's wait for an instant. */
  private final Map<ZoneAt, Set<String>> heardInTime = new HashMap<>();

  /** The reports that a relay could not use as they were, since it asked for them again. */
  private final Set<SourceAt> setAside = new HashSet<>();

  Attendance(Timeline timeline) {
    this.timeline = timeline;
  }

  @Override
  public void onReceived(Host from, Host to, MessageCodec.Message message) {
    if (to instanceof RelayHost relay && message instanceof Report report) {
      heardAnywhere
          .computeIfAbsent(report.instantUs(), first -> new HashSet<>())
          .add(report.source());
      if (isPrompt(report.dating())
          && !setAside.contains(new SourceAt(report.source(), report.instantUs()))) {
        heardBy(relay, report.instantUs()).add(report.source());
      }
    }
  }

  @Override
  public void onSent(Host from, Host to, MessageCodec.Message message) {
    if (message instanceof ReportRequest request
        && mayBeHeard(request.source(), request.instantUs())) {
      setAside.add(new SourceAt(request.source(), request.instantUs()));
      heardBy((RelayHost) from, request.instantUs()).remove(request.source());
    } else if (from instanceof RelayHost relay
        && message instanceof Digest digest
        && digest.presence().complete()) {
      // A relay whose own clock has jumped since an instant may be unable to use any report of it.
      Set<String> heard =
          relay.clock().disturbedAtUs() < digest.instantUs()
              ? heardBy(relay, digest.instantUs())
              : Set.of();
      heardInTime
          .computeIfAbsent(
              new ZoneAt(relay.zone(), digest.instantUs()), first -> new HashSet<>(heard))
          .retainAll(heard);
    }
  }

  /** Returns whether any relay has had a server's report of an instant. */
  public boolean mayBeHeard(String source, long instantUs) {
    return heardAnywhere.getOrDefault(instantUs, Set.of()).contains(source);
  }

  /** Returns whether a relay of a zone ended its wait for an instant without a server's report. */
  public boolean mayBeSilent(String source, String zone, long instantUs) {
    Set<String> heard = heardInTime.get(new ZoneAt(zone, instantUs));
    return heard != null && !heard.contains(source);
  }

  /** A relay may set aside a report that was delayed, or whose agent doubts its clock. */
  private boolean isPrompt(@Nullable Dating dating) {
    return dating != null
        && dating.basis() != Dating.Basis.DOUBTED
        && dating.sent().earliestUs() <= timeline.nowUs()
        && timeline.nowUs() <= dating.sent().latestUs() + PROMPT_US;
  }

  private Set<String> heardBy(RelayHost relay, long instantUs) {
    return heardByRelay.computeIfAbsent(
        new RelayAt(Biography.RelayLife.of(relay), instantUs), first -> new HashSet<>());
  }
}
