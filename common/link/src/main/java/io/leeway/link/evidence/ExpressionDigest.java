package io.leeway.link.evidence;

import io.leeway.link.Frame;
import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.roster.Positions;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.keyed.Dictionary;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/**
 * A relay's evidence about server expressions at one instant. Unlike a {@link Digest} it depends on
 * no earlier frame and no plan: it names each expression by its hash, and each group by its
 * members. Each hash and each key is spelt out once, at its start.
 */
public record ExpressionDigest(long session, long instantUs, List<Group> groups) implements Frame {
  /**
   * Some sources reported as one. It replaces any earlier report of them for this instant.
   *
   * @param absent those of them that have not reported, and are in no tally
   */
  public record Group(Positions sources, Positions absent, List<Tally> tallies) {}

  /** One server expression, by its id, and how its values are to be combined. */
  public record Question(long expression, Combination combination) {}

  /**
   * The combined values of those of a group that have reported.
   *
   * @param unknown those that are left out since they have no value
   */
  public record Tally(Question question, KeyedSummary summary, List<Without> unknown) {}

  /** Sources that have no value of an expression, for one reason. */
  public record Without(Unknown reason, Positions sources) {
    void write(WireWriter out) {
      sources.write(out.choice(reason));
    }

    static Without read(WireReader in) {
      return new Without(in.choice(Unknown.values()), Positions.read(in));
    }
  }

  @Override
  public int reports() {
    return groups.size();
  }

  @Override
  public void write(WireWriter out) {
    Dictionary<Question> questions = new Dictionary<>();
    Dictionary<Key> keys = new Dictionary<>();
    WireWriter body = new WireWriter(out.version());
    body.list(groups, (group, to) -> write(group, questions, keys, to));
    out.unsigned(session).signed(instantUs);
    out.list(questions.from(0), (one, to) -> to.fixed64(one.expression).choice(one.combination));
    out.list(keys.from(0), Key::write).append(body);
  }

  public static ExpressionDigest read(WireReader in) {
    long session = in.unsigned();
    long instantUs = in.signed();
    List<Question> questions =
        in.list(from -> new Question(in.fixed64(), in.choice(Combination.values())));
    List<Key> keys = in.list(Key::read);
    return new ExpressionDigest(session, instantUs, in.list(from -> read(in, questions, keys)));
  }

  private static void write(
      Group group, Dictionary<Question> questions, Dictionary<Key> keys, WireWriter out) {
    group.sources.write(out);
    group.absent.write(out);
    out.unsigned(group.tallies.size());
    for (Tally tally : group.tallies) {
      tally.summary.write(keys, out.unsigned(questions.numberOf(tally.question)));
      out.list(tally.unknown, Without::write);
    }
  }

  private static Group read(WireReader in, List<Question> questions, List<Key> keys) {
    return new Group(
        Positions.read(in), Positions.read(in), in.list(from -> readTally(in, questions, keys)));
  }

  private static Tally readTally(WireReader in, List<Question> questions, List<Key> keys) {
    return new Tally(in.oneOf(questions), KeyedSummary.read(in, keys), in.list(Without::read));
  }
}
