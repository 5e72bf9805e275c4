package io.leeway.link.evidence;

import static io.leeway.protocol.wire.WireReader.require;

import io.leeway.link.Frame;
import io.leeway.model.membership.UndescribedRuns;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.wire.Bytes;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A relay's evidence about one instant. More digests for the instant may follow, as late reports
 * come in and probes are answered.
 *
 * @param first whether it is the first of its instant. Later ones prove nothing without that one
 * @param ranges one for each declared metric of which the relay knows anything
 * @param covered the numbers of the subjects that it speaks for. Each has the values that an update
 *     gives, or else is inside its filters
 * @param begun when every reading that it rests on had begun, or null if it rests on none. The
 *     digest counts once that is proved to be before the instant
 * @param undescribed the runs that the relay had heard by the instant, and its roster does not
 *     describe
 * @param lastReports what has changed among those of the missing, whatever the instant
 */
public record Digest(
    long session,
    long sentAtUs,
    long instantUs,
    boolean first,
    Presence presence,
    List<RangeCheck> ranges,
    Changes changes,
    BitSet covered,
    @Nullable Begun begun,
    UndescribedRuns undescribed,
    LastReports.Changes lastReports)
    implements Frame {
  /** Of reports whose time is not in doubt. */
  public Digest(
      long session,
      long sentAtUs,
      long instantUs,
      boolean first,
      Presence presence,
      List<RangeCheck> ranges,
      Changes changes,
      BitSet covered) {
    this(
        session,
        sentAtUs,
        instantUs,
        first,
        presence,
        ranges,
        changes,
        covered,
        null,
        UndescribedRuns.NONE,
        LastReports.Changes.NONE);
  }

  /**
   * When some readings had begun, on their relay's monotonic clock.
   *
   * @param provableFromUs a frame that was sent before this proves nothing of them
   * @param passedAtUs when the relay took their instant to have passed, if no coordinator's frame
   *     proves that it had. It is {@link #PROVED} otherwise
   */
  public record Begun(long atUs, long provableFromUs, long passedAtUs) {
    public static final long PROVED = Long.MAX_VALUE;

    /** Returns when these readings and some others had all begun. */
    public Begun and(Begun other) {
      return other.atUs <= atUs
              && other.provableFromUs <= provableFromUs
              && other.passedAtUs >= passedAtUs
          ? this
          : new Begun(
              Math.max(atUs, other.atUs),
              Math.max(provableFromUs, other.provableFromUs),
              Math.min(passedAtUs, other.passedAtUs));
    }

    private void write(WireWriter out) {
      out.signed(atUs).signed(provableFromUs);
      out.optional(passedAtUs == PROVED ? null : passedAtUs - atUs, (us, to) -> to.signed(us));
    }

    private static Begun read(WireReader in) {
      long atUs = in.signed();
      long provableFromUs = in.signed();
      Long laterUs = in.optional(WireReader::signed);
      return new Begun(atUs, provableFromUs, laterUs == null ? PROVED : atUs + laterUs);
    }
  }

  /**
   * The centres of every sum that has the same question as this subject are multiplied by a factor.
   */
  public record ScaleFactor(int subject, float factor) {
    private void write(WireWriter out) {
      out.unsigned(subject).float32(factor);
    }

    private static ScaleFactor read(WireReader in) {
      return new ScaleFactor(in.index(), in.float32());
    }
  }

  /**
   * What a digest does to its session's {@link Layout}, in this order.
   *
   * @param plans how many plans the relay has applied
   * @param updates as {@link Updates#encode} wrote them
   * @param recentres whether the updates become their cells' centres, as they do at a beat
   * @param groups how many groups of sources the factors and the updates tell of
   */
  public record Changes(
      long plans, List<ScaleFactor> factors, Bytes updates, boolean recentres, int groups) {
    private void write(WireWriter out) {
      updates.write(out.unsigned(plans).list(factors, ScaleFactor::write));
      out.flag(recentres).unsigned(groups);
    }

    private static Changes read(WireReader in) {
      Changes changes =
          new Changes(
              in.unsigned(), in.list(ScaleFactor::read), Bytes.read(in), in.flag(), in.index());
      require(changes.groups <= changes.updates.length(), "a digest claims too many groups");
      return changes;
    }
  }

  public Digest withBegun(@Nullable Begun readings) {
    return new Digest(
        session,
        sentAtUs,
        instantUs,
        first,
        presence,
        ranges,
        changes,
        covered,
        readings,
        undescribed,
        lastReports);
  }

  public Digest withUndescribed(UndescribedRuns heard) {
    return new Digest(
        session,
        sentAtUs,
        instantUs,
        first,
        presence,
        ranges,
        changes,
        covered,
        begun,
        heard,
        lastReports);
  }

  public Digest withLastReports(LastReports.Changes told) {
    return new Digest(
        session,
        sentAtUs,
        instantUs,
        first,
        presence,
        ranges,
        changes,
        covered,
        begun,
        undescribed,
        told);
  }

  @Override
  public int reports() {
    return changes.groups() + lastReports.told().size();
  }

  @Override
  public void write(WireWriter out) {
    presence.write(out.unsigned(session).signed(sentAtUs).signed(instantUs).flag(first));
    changes.write(out.list(ranges, RangeCheck::write));
    Runs.write(covered, out);
    out.optional(begun, Begun::write);
    undescribed.write(out);
    lastReports.write(out);
  }

  public static Digest read(WireReader in) {
    return new Digest(
        in.unsigned(),
        in.signed(),
        in.signed(),
        in.flag(),
        Presence.read(in),
        in.list(Roster.MAX_METRICS, RangeCheck::read),
        Changes.read(in),
        Runs.read(in, Layout.MAX_SUBJECTS),
        in.optional(Begun::read),
        UndescribedRuns.read(in),
        LastReports.Changes.read(in));
  }
}
