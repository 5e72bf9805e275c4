package io.leeway.link.evidence;

import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.Question;
import io.leeway.model.roster.Positions;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One question, asked of one group of a zone's sources. Each key of its answer is a <i>cell</i>.
 *
 * @param variants say which of the sources evaluate another expression than the question's
 */
public record Subject(Question question, Positions sources, List<Variant> variants) {

  /** Makes a subject whose sources are all asked the same. */
  public Subject(Question question, Positions sources) {
    this(question, sources, List.of());
  }

  // A record's own methods go through method handles, which the compiler leaves as calls.
  @Override
  public boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof Subject that
            && (question == that.question || question.equals(that.question))
            && (sources == that.sources || sources.equals(that.sources))
            && (variants == that.variants || variants.equals(that.variants)));
  }

  @Override
  public int hashCode() {
    return 31 * question.hashCode() + sources.hashCode() + variants.hashCode();
  }

  /** Returns the sources that are asked the question itself, and no variant of it. */
  public Positions usualSources() {
    Positions usual = sources;
    for (Variant variant : variants) {
      usual = usual.without(variant.sources());
    }
    return usual;
  }

  public Combination combination() {
    return question.combination();
  }

  void write(WireWriter out) {
    question.write(out);
    out.shared(sources, CompactPositions::write).list(variants, Variant::write);
  }

  static Subject read(WireReader in) {
    return new Subject(
        Question.read(in),
        in.shared(Positions.class, CompactPositions::read),
        List.copyOf(in.list(Variant::read)));
  }
}
