package io.leeway.coordinator.answer;

import static java.util.Objects.requireNonNullElse;

import io.leeway.model.query.Expression;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.number.Range;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The members of a query that may have some of its series in an input that has never been read. A
 * whole fleet may have such an input, so only the first {@link #MOST} are counted and named. If
 * there are that many, every group is in doubt. Only one thread may use it.
 */
public final class UnreadMembers {
  public static final int MOST = MissingMembers.MAX_NAMES;

  /** A member, as the part of the missing that it would be. */
  private record One(Member member, MissingMembers.Part part) {}

  private final Expression expression;
  private final List<One> members = new ArrayList<>(0);
  private final Set<String> ids = new HashSet<>(0);
  private final Map<String, Boolean> keptApart = new HashMap<>();

  public UnreadMembers(Expression expression) {
    this.expression = expression;
  }

  /**
   * Adds a member that may lack series of a metric, unless it has been added or there is no room.
   */
  public void add(Zone zone, int position, String metric) {
    Member member = zone.member(position);
    if (!isFull() && ids.add(member.id())) {
      MissingMembers.Part part =
          new MissingMembers.Part(
              zone,
              Positions.only(position),
              Reason.VALUE_UNKNOWN,
              new Assumption(metric, any -> Range.ALL),
              /* awaited= */ false,
              /* wereHeard= */ false,
              /* areUnread= */ true,
              /* mayHaveAll= */ true,
              /* overflow= */ false);
      members.add(new One(member, part));
    }
  }

  public boolean isEmpty() {
    return members.isEmpty();
  }

  public boolean isFull() {
    return members.size() >= MOST;
  }

  /** A result already allows for all the inputs of the members that it lacks. */
  Result widen(Map<String, String> group, Result result) {
    MissingMembers missing = result.coverage().missing();
    List<Map.Entry<String, String>> deciding = new ArrayList<>(0);
    for (Map.Entry<String, String> label : group.entrySet()) {
      if (keptApart.computeIfAbsent(label.getKey(), expression::keepsApart)) {
        deciding.add(label);
      }
    }
    List<MissingMembers.Part> parts = new ArrayList<>();
    for (One one : members) {
      if (mayHave(deciding, one.member())
          && (missing.count() == 0 || !missing.sources().contains(one.member().id()))) {
        parts.add(one.part());
      }
    }
    boolean lacksAll = result.coverage().members() <= missing.count();
    if (lacksAll && result.status() == Status.UNAVAILABLE) {
      return result;
    } else if (!parts.isEmpty() || isFull()) {
      return result.withUnreadInputs(
          parts.isEmpty() ? MissingMembers.NONE : new MissingMembers(parts.size(), parts));
    }
    return result.coverage().gaps().hasStepsInDoubt()
        ? result
            .withUnreadInputs(MissingMembers.NONE)
            .withReason(requireNonNullElse(result.reason(), Reason.WINDOW_INCOMPLETE))
        : result;
  }

  private static boolean mayHave(List<Map.Entry<String, String>> labels, Member member) {
    for (int index = 0; index < labels.size(); index++) {
      String own = member.label(labels.get(index).getKey());
      if (!own.isEmpty() && !own.equals(labels.get(index).getValue())) {
        return false;
      }
    }
    return true;
  }
}
