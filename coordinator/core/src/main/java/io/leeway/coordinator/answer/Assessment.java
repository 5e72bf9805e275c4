package io.leeway.coordinator.answer;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.AnswerAssembler.Part;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * What the evidence of one instant shows of a query. It lacks only an alert's verdicts, which also
 * depend on earlier instants and on pages.
 */
public final class Assessment {
  private final StandingQuery standing;
  private final long instantUs;
  private final List<Part> parts;
  private final Function<Function<Part, Evaluation>, Answer> assembly;

  Assessment(
      StandingQuery standing,
      long instantUs,
      List<Part> parts,
      Function<Function<Part, Evaluation>, Answer> assembly) {
    this.standing = standing;
    this.instantUs = instantUs;
    this.parts = parts;
    this.assembly = assembly;
  }

  /** Returns the assessment of an answer that leaves no verdict to decide. */
  public static Assessment of(StandingQuery standing, Answer answer) {
    return new Assessment(standing, answer.timestampUs(), List.of(), verdicts -> answer);
  }

  public StandingQuery standing() {
    return standing;
  }

  public long instantUs() {
    return instantUs;
  }

  /** Returns the groups of members whose conditions await verdicts. */
  public List<Part> parts() {
    return parts;
  }

  /** Returns the answer, given a function that adds the verdicts to each of the {@link #parts}. */
  public Answer answer(Function<Part, Evaluation> verdicts) {
    return assembly.apply(verdicts);
  }

  /** Returns the same assessment, whose answer is changed once it has its verdicts. */
  public Assessment map(UnaryOperator<Answer> change) {
    return new Assessment(standing, instantUs, parts, assembly.andThen(change));
  }
}
