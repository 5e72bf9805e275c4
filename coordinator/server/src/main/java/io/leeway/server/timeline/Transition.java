package io.leeway.server.timeline;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.leeway.catalog.state.HistoryId;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Basis;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.Status;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import io.leeway.server.series.TrackName;
import io.leeway.server.store.Entry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The state that a query's answers took on at an instant, as one coordinator saw it.
 *
 * @param missingSources the first few
 * @param missingZones the first few zones of those that are missing, or that were not heard
 * @param groups the first few groups that are not bounded or not clear, the newly so first
 * @param groupCount how many such groups there are
 * @param skipped how many changes since the last transition were left out, to limit their rate
 * @param groupsDigest differs if those groups or their states do
 */
public record Transition(
    String query,
    long timestampUs,
    long revision,
    String coordinator,
    @JsonUnwrapped State state,
    int members,
    int missing,
    @JsonInclude(Include.NON_EMPTY) List<String> missingSources,
    @JsonInclude(Include.NON_EMPTY) List<String> missingZones,
    @JsonInclude(Include.NON_EMPTY) List<Group> groups,
    @JsonInclude(Include.NON_DEFAULT) int groupCount,
    @JsonInclude(Include.NON_DEFAULT) int skipped,
    @JsonIgnore long groupsDigest) {

  /** So many more members must be missing, and twice as many, for that alone to be a change. */
  private static final int MORE_MISSING = 10;

  /**
   * At one instant an answer is replaced only by a better one, so the best comes last. Those that
   * differ only in their coordinator are neighbours.
   */
  static final Comparator<Transition> IN_ORDER =
      Comparator.comparingLong(Transition::timestampUs)
          .thenComparing(Transition::query)
          .thenComparing(one -> one.state.status, Comparator.reverseOrder())
          .thenComparingLong(Transition::revision)
          .thenComparing(Transition::unknownVerdicts, Comparator.reverseOrder())
          .thenComparing(one -> one.state.actOn != null)
          .thenComparing(Transition::missing, Comparator.reverseOrder())
          .thenComparing(Transition::groupCount, Comparator.reverseOrder())
          .thenComparing(one -> one.state.toString())
          .thenComparingLong(Transition::groupsDigest)
          .thenComparing(Transition::coordinator);

  /** The labels of an answer or of a group. */
  public record State(
      Status status, @Nullable Reason reason, @Nullable Basis actOn, @Nullable AlertState alert) {
    static State of(Result result) {
      return new State(result.status(), result.reason(), result.actOn(), result.alert());
    }

    /** Returns it without which of its intervals may be acted on, since that is no change. */
    State compared() {
      return actOn == Basis.REPORTED ? new State(status, reason, Basis.ALL, alert) : this;
    }

    private void write(WireWriter out) {
      out.octet(States.bitsOf(status, actOn, alert)).text(States.nameOf(reason));
    }

    private static State read(WireReader in) {
      int bits = in.octet();
      Reason reason = States.reasonNamed(in.text());
      return new State(States.statusIn(bits), reason, States.actOnIn(bits), States.alertIn(bits));
    }
  }

  /** A group that is not bounded or not clear. */
  public record Group(Map<String, String> labels, @JsonUnwrapped State state) {}

  static boolean differsMuch(int missing, int missingBefore) {
    int fewer = Math.min(missing, missingBefore);
    return Math.max(missing, missingBefore) >= Math.max(2 * fewer, fewer + MORE_MISSING);
  }

  /** Puts several coordinators' transitions in order, without those that repeat the one before. */
  static List<Transition> merge(List<Transition> all) {
    Map<String, Transition> last = new HashMap<>();
    List<Transition> merged = new ArrayList<>();
    for (Transition next : all.stream().sorted(IN_ORDER).distinct().toList()) {
      Transition before = last.get(next.query);
      if (before == null || !next.repeats(before)) {
        merged.add(next);
        last.put(next.query, next);
      }
    }
    return merged;
  }

  private long unknownVerdicts() {
    return (state.alert == AlertState.UNKNOWN ? 1 : 0)
        + groups.stream().filter(group -> group.state.alert == AlertState.UNKNOWN).count();
  }

  private boolean repeats(Transition before) {
    return revision == before.revision
        && state.compared().equals(before.state.compared())
        && groupsDigest == before.groupsDigest
        && !differsMuch(missing, before.missing)
        && (skipped == 0 || timestampUs == before.timestampUs);
  }

  Entry encode(HistoryId history, String owner) {
    WireWriter out = new WireWriter();
    history.write(out);
    state.write(out.unsigned(revision).text(coordinator));
    out.unsigned(members).unsigned(missing).texts(missingSources).texts(missingZones);
    out.list(groups, (group, to) -> group.state.write(TrackName.write(group.labels, to)));
    out.unsigned(groupCount).unsigned(skipped).signed(groupsDigest);
    return new Entry(query, owner, timestampUs, timestampUs + 1, out.toBytes());
  }

  static Transition decode(Entry entry, HistoryId present) {
    WireReader in = WireReader.ofTrusted(entry.body());
    return new Transition(
        entry.key(),
        entry.fromUs(),
        RowCodec.revisionIn(present, HistoryId.read(in), in.unsigned()),
        in.text(),
        State.read(in),
        in.index(),
        in.index(),
        in.texts(),
        in.texts(),
        in.list(each -> new Group(TrackName.read(each), State.read(each))),
        in.index(),
        in.index(),
        in.signed());
  }
}
