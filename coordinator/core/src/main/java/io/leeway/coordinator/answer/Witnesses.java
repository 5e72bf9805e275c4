package io.leeway.coordinator.answer;

import io.leeway.model.roster.Member;
import io.leeway.model.roster.MemberSet;
import io.leeway.protocol.keyed.KeyedValue;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The members of one term, whose agents can tell what they read at past beats. */
public interface Witnesses {
  /** A gauge by its name, or if that is empty a server expression by its id. */
  record Topic(String gauge, long expression) {}

  /** One member's values at one beat, and for how many values of a gauge they count. */
  record Given(List<KeyedValue> values, int count) {}

  MemberSet members();

  /** Returns what a member must be asked about. It is nothing if the term is beyond its agent. */
  List<Topic> topicsOf(Member member);

  /** Takes a member's values of each of its topics, and returns null if they cannot be used. */
  @Nullable Given read(Member member, List<List<KeyedValue>> told);
}
