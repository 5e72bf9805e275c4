package io.leeway.link.evidence;

import io.leeway.link.Frame;
import io.leeway.model.roster.Positions;
import io.leeway.protocol.keyed.EncodedExpression;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A change to a session's {@link Layout}, which starts empty. Its parts are applied in this order.
 *
 * @param serial how many plans came before it in its session. A gap ends the session
 * @param removed the numbers of the subjects that are no longer wanted
 * @param regrouped the subjects that now have other sources
 * @param added the oldest first. A source that is asked too many questions is given the oldest
 * @param sinceUs the first instant for which the added subjects are wanted
 * @param moves what to follow between beats, if that has been planned again
 * @param warmups replace all the earlier ones, unless they are null
 * @param promoted the subjects that other tokens need than before
 * @param paused the numbers of all the subjects that digests are to leave out unless they are
 *     probed, or null if those are as before
 */
public record Plan(
    long serial,
    BitSet removed,
    List<Regrouping> regrouped,
    List<Addition> added,
    long sinceUs,
    List<NewRule> rules,
    @Nullable MovePlan moves,
    @Nullable List<Warmup> warmups,
    List<Promotion> promoted,
    @Nullable BitSet paused)
    implements Frame {
  /** Creates a plan that promotes and pauses no subject. */
  public Plan(
      long serial,
      BitSet removed,
      List<Regrouping> regrouped,
      List<Addition> added,
      long sinceUs,
      List<NewRule> rules,
      @Nullable MovePlan moves,
      @Nullable List<Warmup> warmups) {
    this(serial, removed, regrouped, added, sinceUs, rules, moves, warmups, List.of(), null);
  }

  /** Creates a plan that regroups no subject. */
  public Plan(
      long serial,
      BitSet removed,
      List<Addition> added,
      long sinceUs,
      List<NewRule> rules,
      @Nullable MovePlan moves) {
    this(serial, removed, List.of(), added, sinceUs, rules, moves, null);
  }

  /** The subject with this number asks its question of other sources, and keeps its rule. */
  public record Regrouping(int number, Subject subject) {
    private void write(WireWriter out) {
      subject.write(out.unsigned(number));
    }

    private static Regrouping read(WireReader in) {
      return new Regrouping(in.index(), Subject.read(in));
    }
  }

  /**
   * A subject, and a number that no other subject has.
   *
   * @param token stands for the token whose share of the relay and of reports it uses
   */
  public record Addition(int number, Subject subject, int token) {
    public Addition(int number, Subject subject) {
      this(number, subject, 0);
    }

    private void write(WireWriter out) {
      subject.write(out.unsigned(number));
      out.unsigned(token);
    }

    private static Addition read(WireReader in) {
      return new Addition(in.index(), Subject.read(in), in.index());
    }
  }

  /** The subject with this number uses the share of another token from now on. */
  public record Promotion(int number, int token) {
    private void write(WireWriter out) {
      out.unsigned(number).unsigned(token);
    }

    private static Promotion read(WireReader in) {
      return new Promotion(in.index(), in.index());
    }
  }

  /**
   * The rule that the subject with this number has from now on.
   *
   * @param rule is null if only the stretch is new
   */
  public record NewRule(int number, @Nullable Rule rule, Stretch stretch) {
    public NewRule(int number, Rule rule) {
      this(number, rule, rule.stretch());
    }

    private void write(WireWriter out) {
      if (rule == null) {
        stretch.write(out.unsigned(2L * number));
      } else {
        rule.write(out.unsigned(2L * number + 1));
      }
    }

    private static NewRule read(WireReader in) {
      int head = in.index();
      return head % 2 == 0
          ? new NewRule(head / 2, null, Stretch.read(in))
          : new NewRule(head / 2, Rule.read(in));
    }
  }

  /** Some sources in maintenance are to evaluate an expression, so that its windows stay full. */
  public record Warmup(EncodedExpression expression, Positions sources) {
    private void write(WireWriter out) {
      out.shared(expression, EncodedExpression::write).shared(sources, CompactPositions::write);
    }

    private static Warmup read(WireReader in) {
      return new Warmup(
          in.shared(EncodedExpression.class, EncodedExpression::read),
          in.shared(Positions.class, CompactPositions::read));
    }
  }

  public boolean changesSubjects() {
    return warmups != null
        || !removed.isEmpty()
        || !regrouped.isEmpty()
        || !added.isEmpty()
        || !promoted.isEmpty();
  }

  @Override
  public void write(WireWriter out) {
    out.unsigned(serial).bits(removed).list(regrouped, Regrouping::write);
    out.list(added, Addition::write).signed(sinceUs);
    out.list(rules, NewRule::write).optional(moves, MovePlan::write);
    out.optional(warmups, (all, to) -> to.list(all, Warmup::write));
    out.list(promoted, Promotion::write).optional(paused, Runs::write);
  }

  public static Plan read(WireReader in) {
    return new Plan(
        in.unsigned(),
        in.bits(),
        in.list(Regrouping::read),
        in.list(Addition::read),
        in.signed(),
        in.list(NewRule::read),
        in.optional(MovePlan::read),
        in.optional(from -> from.list(Warmup::read)),
        in.list(Promotion::read),
        in.optional(from -> Runs.read(from, Layout.MAX_SUBJECTS)));
  }
}
