package io.leeway.agent.series;

import io.leeway.protocol.datagram.Datagram;
import io.leeway.protocol.datagram.KinshipReply;
import io.leeway.protocol.datagram.KinshipRequest;
import io.leeway.protocol.profile.Kinship;
import io.leeway.protocol.profile.UnreadInput;
import io.leeway.protocol.time.ReportTimes;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What the cluster has said of the metrics of this server's unread inputs. A verdict stands until
 * another replaces it. The thread that reports asks and is told, and any thread may read.
 */
public final class Kinships {
  private static final int MOST_REQUESTS = 16;

  /** A request leaves room in its datagram for the verdicts. */
  private static final int MOST_BYTES = Datagram.MAX_BYTES - 2 * KinshipRequest.MAX_METRICS;

  private record Topic(UnreadInput input, String metric) {}

  private final FeedSink sink;
  private final Map<Topic, Kinship> verdicts = new ConcurrentHashMap<>(0);
  private Map<Topic, Long> dueAtUs = Map.of();
  private volatile boolean hasNews;

  public Kinships(FeedSink sink) {
    this.sink = sink;
  }

  /** Returns the requests that are due. There are none while every input is well. */
  public List<KinshipRequest> requests(String source, long nowUs) {
    Map<UnreadInput, Set<String>> sought = soughtMetrics();
    if (sought.isEmpty() && dueAtUs.isEmpty()) {
      return List.of();
    }
    Map<Topic, Long> earlier = dueAtUs;
    dueAtUs = new HashMap<>();
    List<KinshipRequest> requests = new ArrayList<>();
    sought.forEach(
        (input, metrics) -> {
          List<String> due = new ArrayList<>();
          for (String metric : metrics) {
            Topic topic = new Topic(input, metric);
            long atUs = earlier.getOrDefault(topic, nowUs);
            dueAtUs.put(topic, atUs);
            if (atUs <= nowUs) {
              due.add(metric);
            }
          }
          divide(new KinshipRequest(source, input, due), requests);
        });
    verdicts.keySet().retainAll(dueAtUs.keySet());
    return requests;
  }

  public void onReply(KinshipReply reply, long nowUs) {
    List<String> metrics = reply.request().metrics();
    for (int i = 0; i < metrics.size(); i++) {
      Topic topic = new Topic(reply.request().input(), metrics.get(i));
      Kinship verdict = reply.verdicts().get(i);
      if (dueAtUs.containsKey(topic)) {
        boolean isKnown = verdict != Kinship.UNKNOWN;
        dueAtUs.put(
            topic, nowUs + (isKnown ? ReportTimes.KNOWN_KINSHIP_US : ReportTimes.KINSHIP_US));
        if (verdicts.put(topic, verdict) != verdict) {
          hasNews = true;
        }
      }
    }
  }

  Kinship of(UnreadInput input, String metric) {
    return verdicts.getOrDefault(new Topic(input, metric), Kinship.UNKNOWN);
  }

  /** Returns whether a verdict has changed since the last call. */
  public boolean takeNews() {
    if (!hasNews) {
      return false;
    }
    hasNews = false;
    return true;
  }

  private Map<UnreadInput, Set<String>> soughtMetrics() {
    Map<UnreadInput, Set<String>> sought = Map.of();
    for (Feed feed : sink.feeds()) {
      Claim claim = feed.claimIfUnread();
      if (claim != null && feed.hasAJob()) {
        sought = sought.isEmpty() ? new LinkedHashMap<>() : sought;
        Set<String> metrics = sought.computeIfAbsent(claim.inputOf(feed), first -> new TreeSet<>());
        sink.wantedMetrics().stream()
            .filter(metric -> feed.config().mayHave().test(metric) && !claim.isSureOf(metric))
            .forEach(metrics::add);
      }
    }
    return sought;
  }

  /** Adds a request, in parts that each fit a datagram. */
  private static void divide(KinshipRequest whole, List<KinshipRequest> parts) {
    List<String> metrics = whole.metrics();
    if (metrics.isEmpty() || parts.size() == MOST_REQUESTS) {
      return;
    }
    WireWriter out = new WireWriter();
    whole.write(out);
    if (metrics.size() <= KinshipRequest.MAX_METRICS && out.size() <= MOST_BYTES) {
      parts.add(whole);
    } else if (metrics.size() > 1) {
      int half = metrics.size() / 2;
      divide(new KinshipRequest(whole.source(), whole.input(), metrics.subList(0, half)), parts);
      divide(
          new KinshipRequest(whole.source(), whole.input(), metrics.subList(half, metrics.size())),
          parts);
    }
  }
}
