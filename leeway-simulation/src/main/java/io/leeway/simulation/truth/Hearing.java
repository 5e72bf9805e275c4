package io.leeway.simulation.truth;

import io.leeway.protocol.wire.Vocabulary;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.SourceHost;
import io.leeway.simulation.world.Timeline;
import io.leeway.simulation.world.Wiretap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/** When each source was heard by any relay. */
public final class Hearing implements Wiretap {
  /** The time from one message to the next, or to now. */
  public record Silence(long fromUs, long untilUs) {
    public long lengthUs() {
      return untilUs - fromUs;
    }
  }

  private final Timeline timeline;
  private final Map<String, TreeSet<Long>> heardAtUs = new HashMap<>();

  Hearing(Timeline timeline) {
    this.timeline = timeline;
  }

  @Override
  public void onReceived(Host from, Host to, Vocabulary.Message message, int bytes) {
    if (from instanceof SourceHost source) {
      timesOf(source.config().id()).add(timeline.nowUs());
    }
  }

  public boolean heardSince(String source, long instantUs) {
    return timesOf(source).ceiling(instantUs) != null;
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

  private TreeSet<Long> timesOf(String source) {
    return heardAtUs.computeIfAbsent(source, id -> new TreeSet<>());
  }
}
