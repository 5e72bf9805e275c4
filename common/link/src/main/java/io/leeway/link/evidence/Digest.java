package io.leeway.link.evidence;

import io.leeway.link.Frame;
import io.leeway.model.roster.Positions;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A relay's evidence about one instant, as a difference from what it has said in this session. More
 * digests for the instant may follow, as late reports come in and probes are answered.
 *
 * @param first the first of this instant. Later ones build on it, and prove nothing without it
 * @param present the sources that vouched for the instant: each is inside the filter last passed on
 * @param twins the sources that are left out because two agents claim them
 * @param unasked the sources that no poll has asked for yet; none at a beat
 * @param complete no more reports are expected from those that were asked
 * @param scaleFactors scale every centre, before the updates set some of them anew
 * @param plan the id of the plan whose pools are meant
 * @param kept that plan's pools and then its bands. A pool that is kept adds up to its centres give
 *     or take the slack, and a band's max or min is inside the filter last passed on for it
 * @param groups those that have left their slack or their filter, or that a probe asked for
 */
public record Digest(
    long session,
    long sentAtUs,
    long instantUs,
    boolean first,
    BitSet present,
    BitSet twins,
    BitSet unasked,
    boolean complete,
    List<ScaleFactor> scaleFactors,
    List<Update> updates,
    long plan,
    BitSet kept,
    List<GroupReport> groups)
    implements Frame {

  /** The whole zone's values of a metric have moved by about this factor. */
  public record ScaleFactor(int metric, float factor) {

    void write(WireWriter out) {
      out.unsigned(metric).float32(factor);
    }

    static ScaleFactor read(WireReader in) {
      return new ScaleFactor(in.index(), in.float32());
    }
  }

  /** A source's sample of each metric, or null where its value is unknown. */
  public record Update(int position, List<@Nullable Sample> samples) {
    private static final Update NONE = new Update(0, List.of());

    private static void writeAll(List<Update> updates, WireWriter out) {
      out.unsigned(updates.size());
      Update previous = NONE;
      for (Update update : updates) {
        out.unsigned(update.position).unsigned(update.samples.size());
        for (int metric = 0; metric < update.samples.size(); metric++) {
          Sample.write(update.samples.get(metric), previous.sampleIfAny(metric), out);
        }
        previous = update;
      }
    }

    private static List<Update> readAll(WireReader in) {
      List<Update> updates = new ArrayList<>();
      Update previous = NONE;
      for (int left = in.length(); left > 0; left--) {
        int position = in.index();
        List<@Nullable Sample> samples = new ArrayList<>();
        for (int metrics = in.length(); samples.size() < metrics; ) {
          samples.add(Sample.read(previous.sampleIfAny(samples.size()), in));
        }
        previous = new Update(position, samples);
        updates.add(previous);
      }
      return updates;
    }

    private @Nullable Sample sampleIfAny(int metric) {
      return metric < samples.size() ? samples.get(metric) : null;
    }
  }

  /**
   * One for each source or group, and for each reading listed in a group's ranks. Scale factors are
   * a statistic of the group of all present.
   */
  @Override
  public int reports() {
    Set<Positions> reported = new HashSet<>();
    updates.forEach(update -> reported.add(Positions.only(update.position())));
    groups.forEach(group -> reported.add(group.sources()));
    if (!scaleFactors.isEmpty()) {
      reported.add(Positions.of(present));
    }
    return reported.size()
        + groups.stream()
            .flatMap(group -> group.ranks().stream())
            .mapToInt(ranks -> ranks.listed().size())
            .sum();
  }

  @Override
  public void write(WireWriter out) {
    out.unsigned(session).signed(sentAtUs).signed(instantUs).flag(first);
    out.bits(present).bits(twins).bits(unasked).flag(complete);
    out.list(scaleFactors, ScaleFactor::write);
    Update.writeAll(updates, out);
    out.unsigned(plan).bits(kept).list(groups, GroupReport::write);
  }

  public static Digest read(WireReader in) {
    return new Digest(
        in.unsigned(),
        in.signed(),
        in.signed(),
        in.flag(),
        in.bits(),
        in.bits(),
        in.bits(),
        in.flag(),
        in.list(ScaleFactor::read),
        Update.readAll(in),
        in.unsigned(),
        in.bits(),
        in.list(GroupReport::read));
  }
}
