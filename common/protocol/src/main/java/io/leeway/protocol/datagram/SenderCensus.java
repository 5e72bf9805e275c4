package io.leeway.protocol.datagram;

import io.leeway.protocol.wire.Bytes;
import io.leeway.protocol.wire.MalformedMessageException;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.Base64;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * How the senders of one server expression have changed on a server, within the group of a page. It
 * is asked for and sent as past beats are. An agent that knows nothing of it replies with no bytes.
 *
 * @param reachesBack whether the agent knows which senders it had at the request's instant
 */
public record SenderCensus(List<Count> counts, boolean reachesBack) {

  /** This begins the text that stands in the place of a gauge's name. */
  private static final String TOPIC = "?senders ";

  private static final int MOST_CHARACTERS = 900;

  /**
   * The senders of one metric and job.
   *
   * @param had how many there were at the request's instant
   * @param gain how many more there are than then
   * @param settled how many there are that are not too young
   * @param succeededWithinUs if some that were forgotten since then are kept, for how long a new
   *     sender has counted as their successor. It is otherwise zero
   * @param overlapUs for how long a new sender may then be seen beside one that it replaces
   */
  public record Count(
      String metric,
      String job,
      int had,
      int gain,
      int settled,
      long succeededWithinUs,
      long overlapUs) {
    private void write(WireWriter out) {
      out.text(metric)
          .text(job)
          .unsigned(had)
          .signed(gain)
          .unsigned(settled)
          .signed(succeededWithinUs)
          .signed(overlapUs);
    }

    private static Count read(WireReader in) {
      return new Count(
          in.text(),
          in.text(),
          in.index(),
          (int) in.signed(),
          in.index(),
          in.signed(),
          in.signed());
    }
  }

  /** What the agent is to do. The order is part of the wire format. */
  public enum Task {
    COUNT,
    /** The senders that it keeps count as lost even if they came after the request's instant. */
    COUNT_AS_HOLDER,
    /** The senders that it had forgotten by the request's instant have successors. */
    GIVE_UP
  }

  /**
   * Which senders are meant.
   *
   * @param group labels that they must have
   * @param passingLabels those that tell one sender from another
   * @param leastAgeUs a younger sender is no gain yet, since it may be about to replace another
   */
  public record Scope(
      SortedMap<String, String> group, List<String> passingLabels, Task task, long leastAgeUs) {

    public Scope with(Task otherTask, long otherAgeUs) {
      return new Scope(group, passingLabels, otherTask, otherAgeUs);
    }

    /** Returns null if the request would not fit a datagram. */
    public @Nullable ReplayRequest requestOf(
        String source, String asker, int zone, long expression, long instantUs, long askedAtUs) {
      byte[] bytes =
          new WireWriter()
              .labels(group)
              .texts(passingLabels)
              .choice(task)
              .signed(leastAgeUs)
              .toBytes();
      String text = TOPIC + Base64.getEncoder().encodeToString(bytes);
      return text.length() > MOST_CHARACTERS
          ? null
          : new ReplayRequest(source, asker, zone, text, expression, instantUs, askedAtUs, 0);
    }

    /** Returns null if the request asks for something else. */
    public static @Nullable Scope of(ReplayRequest request) {
      if (!request.gauge().startsWith(TOPIC)) {
        return null;
      }
      try {
        return Bytes.of(Base64.getDecoder().decode(request.gauge().substring(TOPIC.length())))
            .decode(
                in -> new Scope(in.labels(), in.texts(), in.choice(Task.values()), in.signed()));
      } catch (IllegalArgumentException | MalformedMessageException e) {
        return null;
      }
    }
  }

  public byte[] toBytes() {
    return new WireWriter().list(counts, Count::write).flag(reachesBack).toBytes();
  }

  public static SenderCensus read(WireReader in) {
    return new SenderCensus(in.list(Count::read), in.flag());
  }
}
