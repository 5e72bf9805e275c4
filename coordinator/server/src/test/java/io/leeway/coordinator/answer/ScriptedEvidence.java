package io.leeway.coordinator.answer;

import io.leeway.model.formula.Labels;
import io.leeway.model.formula.Truth;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.number.Range;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;

/** Makes the evaluation of an alert on one gauge that is never negative and has no upper limit. */
public final class ScriptedEvidence {
  private ScriptedEvidence() {}

  /** Takes whether the condition holds over the members that reported. */
  public static Evaluation of(Query query, int members, Set<String> missing, boolean holds) {
    List<MissingMembers.Part> parts = missing.stream().map(ScriptedEvidence::silent).toList();
    Coverage coverage =
        Coverage.of(members, new MissingMembers(parts.size(), parts), query.tolerance());
    Truth overReported = holds ? Truth.TRUE : Truth.FALSE;
    Truth overAll = holds || missing.isEmpty() ? overReported : Truth.UNKNOWN;
    Result result =
        new Measurement(coverage, Range.ALL, null, null, List.of()).label(query.bound());
    BitSet withData = new BitSet();
    withData.set(0);
    Value value = new Value(Labels.NONE, result, Condition.of(overAll, overReported, coverage));
    return new Evaluation(List.of(value), null, withData);
  }

  public static MissingMembers.Part silent(String server) {
    List<Member> alone = List.of(new Member(server, new TreeMap<>()));
    return new MissingMembers.Part(
        Roster.EMPTY.withZone(1, 0, "ams", alone).zones().get(0),
        Positions.only(0),
        Reason.SOURCE_SILENT,
        new Assumption("load", any -> Range.ALL));
  }
}
