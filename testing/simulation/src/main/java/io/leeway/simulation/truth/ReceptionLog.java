package io.leeway.simulation.truth;

import io.leeway.coordinator.frame.Refresh;
import io.leeway.link.evidence.Digest;
import io.leeway.model.membership.UndescribedRuns;
import io.leeway.protocol.datagram.Fragment;
import io.leeway.protocol.datagram.Order;
import io.leeway.protocol.datagram.Reading;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.datagram.StandbyReply;
import io.leeway.protocol.time.AnswerTimes;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.RelayHost;
import io.leeway.simulation.world.SourceHost;
import io.leeway.simulation.world.Timeline;
import io.leeway.simulation.world.Wiretap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;

/**
 * When each source was heard by any relay, which timetables it was sent, and who was asked to
 * refresh what.
 */
public final class ReceptionLog implements Wiretap {
  private static final long DEFAULT_BEAT_US = Timetable.DEFAULT.beatUs();

  /** The time from one message to the next, or to now. */
  public record Silence(long fromUs, long untilUs) {
    public long lengthUs() {
      return untilUs - fromUs;
    }
  }

  private record Gauge(String source, String metric) {}

  private final Timeline timeline;
  private final Map<String, TreeSet<Long>> heardAtUs = new HashMap<>();

  /**
   * The known readings that relays have received, by their instants, or by their arrival if a wrong
   * clock has dated them after it.
   */
  private final Map<Gauge, TreeMap<Long, Reading>> readings = new HashMap<>();

  /** By source, host and time. Twins share an id, and each keeps to what it was told itself. */
  private final Map<String, Map<Host, TreeMap<Long, Long>>> beatsToldUs = new HashMap<>();

  /** The refreshes that each coordinator has asked of its peers, or been asked for. */
  private final Map<Host, Set<Refresh>> refreshes = new HashMap<>();

  /** By zone, the instants of the lists that replaced all earlier ones. */
  private final Map<String, TreeSet<Long>> wholeListsUs = new HashMap<>();

  /** By id, when a list last named one of its runs. */
  private final Map<String, Long> lastListedUs = new HashMap<>();

  ReceptionLog(Timeline timeline) {
    this.timeline = timeline;
  }

  @Override
  public void onReceived(Host from, Host to, MessageCodec.Message message) {
    // An answer to a standby renews no lease.
    if (from instanceof SourceHost source && !(message instanceof StandbyReply)) {
      timesOf(source.config().id()).add(timeline.nowUs());
      if (message instanceof Report report) {
        noteReadings(report, source.config().gauges());
      }
    } else if (message instanceof Order order) {
      beatsToldUs
          .computeIfAbsent(order.source(), id -> new HashMap<>())
          .computeIfAbsent(to, host -> new TreeMap<>(Map.of(Long.MIN_VALUE, DEFAULT_BEAT_US)))
          .merge(timeline.nowUs(), order.timetable().beatUs(), Math::max);
    } else if (from instanceof RelayHost relay && message instanceof Digest digest) {
      noteList(relay.zone(), digest);
    } else if (message instanceof Refresh refresh) {
      refreshes.computeIfAbsent(from, host -> new HashSet<>()).add(refresh);
      if (timeline.nowUs() < refresh.instantUs() + AnswerTimes.EXTRA_INSTANT_US) {
        refreshes.computeIfAbsent(to, host -> new HashSet<>()).add(refresh);
      }
    }
  }

  /** A relay that is paused cannot tell when a report came, so that time is no silence. */
  @Override
  public void onKeptWaiting(Host from, MessageCodec.Message message, long sinceUs) {
    if (from instanceof SourceHost source
        && (message instanceof Report || message instanceof Fragment)) {
      timesOf(source.config().id()).add(sinceUs);
    }
  }

  /** The instants between beats at which a coordinator was to evaluate a query. */
  public List<Long> refreshesUs(Host coordinator, String query) {
    return refreshes.getOrDefault(coordinator, Set.of()).stream()
        .filter(refresh -> refresh.query().equals(query))
        .map(Refresh::instantUs)
        .toList();
  }

  /** The longest beat that a source can have been keeping to, from an instant until now. */
  public long longestBeatSinceUs(String source, long instantUs) {
    return beatsToldUs.getOrDefault(source, Map.of()).values().stream()
        .flatMap(told -> told.tailMap(told.lowerKey(instantUs)).values().stream())
        .reduce(DEFAULT_BEAT_US, Math::max);
  }

  /** Returns the last instant, up to this one, for which a zone gave a whole list of its runs. */
  public long lastWholeListUs(String zone, long instantUs) {
    Long lastUs = wholeListsUs.getOrDefault(zone, new TreeSet<>()).floor(instantUs);
    return lastUs == null ? Long.MIN_VALUE : lastUs;
  }

  /** Returns when a list last named one of a server's runs, or the least time if none has. */
  public long lastListedUs(String id) {
    return lastListedUs.getOrDefault(id, Long.MIN_VALUE);
  }

  public boolean heardSince(String source, long instantUs) {
    return timesOf(source).ceiling(instantUs) != null;
  }

  /** Whether the last reading that any relay had of a gauge before an instant was above a limit. */
  public boolean wasLastHeardAbove(String source, String metric, long instantUs, double limit) {
    Map.Entry<Long, Reading> last =
        readings.getOrDefault(new Gauge(source, metric), new TreeMap<>()).lowerEntry(instantUs);
    return last != null && last.getValue().hi() > limit;
  }

  /** Returns the last known reading that any relay had of a gauge, up to an instant. */
  public Optional<Reading> lastReading(String source, String metric, long instantUs) {
    return Optional.ofNullable(readings.get(new Gauge(source, metric)))
        .map(byInstant -> byInstant.floorEntry(instantUs))
        .map(Map.Entry::getValue);
  }

  /** The silences that began between two times. */
  public List<Silence> silences(String source, long fromUs, long untilUs) {
    List<Silence> silences = new ArrayList<>();
    TreeSet<Long> times = timesOf(source);
    for (Long atUs = times.ceiling(fromUs); atUs != null && atUs <= untilUs; ) {
      Long nextUs = times.higher(atUs);
      silences.add(new Silence(atUs, nextUs == null ? timeline.nowUs() : nextUs));
      atUs = nextUs;
    }
    return silences;
  }

  private void noteList(String zone, Digest digest) {
    if (digest.undescribed().extent() == UndescribedRuns.Extent.WHOLE) {
      wholeListsUs.computeIfAbsent(zone, first -> new TreeSet<>()).add(digest.instantUs());
    }
    digest
        .undescribed()
        .named()
        .forEach(run -> lastListedUs.put(run.member().id(), timeline.nowUs()));
  }

  private void noteReadings(Report report, List<String> metrics) {
    for (int index = 0; index < Math.min(metrics.size(), report.readings().size()); index++) {
      Reading reading = report.readings().get(index);
      if (reading.isKnown()) {
        readings
            .computeIfAbsent(new Gauge(report.source(), metrics.get(index)), key -> new TreeMap<>())
            .merge(
                Math.min(report.instantUs(), timeline.nowUs()),
                reading,
                BinaryOperator.maxBy(Comparator.comparingDouble(Reading::hi)));
      }
    }
  }

  private TreeSet<Long> timesOf(String source) {
    return heardAtUs.computeIfAbsent(source, id -> new TreeSet<>());
  }
}
