package io.leeway.link.evidence;

import io.leeway.link.Frame;
import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.roster.Positions;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.wire.Bytes;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/**
 * A relay's evidence about server expressions at one instant. Unlike a {@link Digest} it depends on
 * no plan: it names each expression by its hash, and each group by its members.
 *
 * @param groups how many of its groups are given with values, and not only as unchanged
 * @param body as the session's {@link TallyEncoder} wrote it
 * @param outliers the sources whose values show a metric to be outside its declared range
 */
public record ExpressionDigest(
    long session, long instantUs, int groups, Bytes body, List<Outliers> outliers)
    implements Frame {
  /**
   * Some sources reported as one. It replaces any earlier report of them for this instant.
   *
   * @param absent those of them that have not reported, and are in no tally
   */
  public record Group(Positions sources, Positions absent, List<Tally> tallies) {}

  /** One server expression, by its id, and how its values are to be combined. */
  public record Question(long expression, Combination combination) {
    void write(WireWriter out) {
      out.fixed64(expression).choice(combination);
    }

    static Question read(WireReader in) {
      return new Question(in.fixed64(), in.choice(Combination.values()));
    }
  }

  /**
   * The combined values of those of a group that have reported.
   *
   * @param unknown those that are left out since they have no value
   */
  public record Tally(Question question, KeyedSummary summary, List<UnknownSources> unknown) {}

  /** Sources that have no value of an expression, for one reason. */
  public record UnknownSources(Unknown reason, Positions sources) {
    void write(WireWriter out) {
      sources.write(out.choice(reason));
    }

    static UnknownSources read(WireReader in) {
      return new UnknownSources(in.choice(Unknown.values()), Positions.read(in));
    }
  }

  public ExpressionDigest with(List<Outliers> found) {
    return new ExpressionDigest(session, instantUs, groups, body, found);
  }

  @Override
  public int reports() {
    return groups;
  }

  @Override
  public void write(WireWriter out) {
    body.write(out.unsigned(session).signed(instantUs).unsigned(groups));
    out.list(outliers, Outliers::write);
  }

  public static ExpressionDigest read(WireReader in) {
    ExpressionDigest digest =
        new ExpressionDigest(
            in.unsigned(), in.signed(), in.index(), Bytes.read(in), in.list(Outliers::read));
    WireReader.require(digest.groups <= digest.body.length(), "a digest claims too many groups");
    return digest;
  }
}
