package io.leeway.catalog.state;

import static java.util.Collections.emptySortedMap;

import io.leeway.model.formula.LabelMap;
import io.leeway.model.formula.Labels;
import io.leeway.model.query.Expression;
import io.leeway.protocol.expression.PackedLabels;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The catalog's row for one group of one alert.
 *
 * @param group its labels, as an answer has them
 * @param version given by the catalog. A write counts only if it has the version that it replaces
 * @param sinceUs when the wait began, or when the alert fired
 * @param atUs the instant of the evidence on which the row was last written
 * @param excused the servers that the page does not wait for. A waiting row has one member of each
 *     zone that was silent at {@code atUs}
 * @param members the fewest members that the query has had while the alert fired
 * @param waited how far the wait of {@code for} had come by {@code atUs}. An open row has one only
 *     if it is kept open while its alert waits again
 * @param servers those that the page names as at fault, the worst first. For a waiting {@code
 *     absent} they are those that had its series last
 * @param number zero, unless a late end of an earlier page could otherwise close this one
 * @param serverLabels the labels of the group's server that the page has besides the group's own
 * @param value that of its series as it fired, which is kept only if no answer listed the series
 * @param senders those that its group had, which tell when a dead one has been replaced
 */
public record Page(
    SortedMap<String, String> group,
    long version,
    Phase phase,
    long sinceUs,
    long atUs,
    Excused excused,
    int members,
    Waited waited,
    List<String> servers,
    int number,
    SortedMap<String, String> serverLabels,
    @Nullable Range value,
    SenderCount senders) {

  /** The group of the row that stands for all of a query's groups that fired and found no room. */
  public static final SortedMap<String, String> OVERFLOW =
      LabelMap.of(new TreeMap<>(Map.of("", "overflow")));

  /** The version of a page that has no row. It is later than that of any end. */
  public static final long UNRECORDED = Long.MAX_VALUE;

  private static final long NO_INSTANT = -1;
  private static final List<Phase> PHASES = List.of(Phase.values());

  /** This bit of a stored row's phase says that its server's labels follow the other fields. */
  private static final int HAS_SERVER_LABELS = 0x80;

  /** This one says that its value follows those. */
  private static final int HAS_VALUE = 0x40;

  /** This one says that its wait has restarted. */
  private static final int HAS_RESTARTED = 0x20;

  /** This one says that a count of senders comes last. */
  private static final int HAS_SENDERS = 0x10;

  /** The stages of a row, in their usual order. */
  public enum Phase {
    /** The condition holds, but has not yet for the whole of the alert's {@code for}. */
    WAITING,
    /** The alert has fired. */
    OPEN,
    /** The alert was found clear. The page ends if it is clear again after this was committed. */
    CLOSING,
    /** There is no page. */
    GONE
  }

  /**
   * For how long a condition has been seen to hold, and how long evidence was lacking meanwhile.
   * Both are counted in beats, and say nothing of beats of another length.
   *
   * @param hasRestarted whether a beat whose samples were lost has started the wait again
   */
  public record Waited(long heldUs, long pausedUs, long beatUs, boolean hasRestarted) {
    public static final Waited NOTHING = new Waited(0, 0, 0);

    public Waited(long heldUs, long pausedUs, long beatUs) {
      this(heldUs, pausedUs, beatUs, false);
    }
  }

  public Page {
    group = LabelMap.of(group);
  }

  /** Returns the row of a group of which the catalog has none. */
  public static Page none(SortedMap<String, String> group) {
    return new Page(
        group,
        0,
        Phase.GONE,
        0,
        0,
        Excused.NOBODY,
        0,
        Waited.NOTHING,
        List.of(),
        0,
        emptySortedMap(),
        null,
        SenderCount.NONE);
  }

  /**
   * Returns the overflow of an alert whose old data does not say whether it has fired. It keeps a
   * tolerance from clearing the alert, like any other, but nobody is paged for it.
   */
  public static Page presumed() {
    return none(OVERFLOW).opened(NO_INSTANT, Excused.NOBODY, 0);
  }

  public boolean isPresumed() {
    return isActive() && sinceUs == NO_INSTANT && group.equals(OVERFLOW);
  }

  /** Returns whether Alertmanager should have the page. */
  public boolean isSent() {
    return isActive() && !isPresumed();
  }

  public Labels labels() {
    return Labels.of(group);
  }

  /** Returns whether the alert may have fired, and has not been shown to have recovered. */
  public boolean isActive() {
    return phase == Phase.OPEN || phase == Phase.CLOSING;
  }

  /** Returns false if the row is from before its query was given other groups. */
  public boolean isAGroupOf(Expression expression) {
    Set<String> names = new HashSet<>(expression.by());
    boolean hasOnlyThose = expression.formula().labels().isEmpty();
    names.addAll(expression.formula().labels());
    names.remove(PackedLabels.NAME);
    return hasOnlyThose ? group.keySet().equals(names) : group.keySet().containsAll(names);
  }

  public Page waiting(long fromUs, long instantUs, Waited soFar) {
    return new Page(
        group,
        version,
        Phase.WAITING,
        fromUs,
        instantUs,
        Excused.NOBODY,
        0,
        soFar,
        List.of(),
        0,
        emptySortedMap(),
        null,
        SenderCount.NONE);
  }

  public Page opened(long instantUs, Excused list, int memberCount) {
    long fromUs = isSent() ? sinceUs : instantUs;
    return new Page(
        group,
        version,
        Phase.OPEN,
        fromUs,
        instantUs,
        list,
        memberCount,
        Waited.NOTHING,
        isActive() ? servers : List.of(),
        number,
        serverLabels,
        isActive() ? value : null,
        isActive() ? senders : SenderCount.NONE);
  }

  public Page unrecorded() {
    return stored(UNRECORDED, excused, number);
  }

  /** Returns the same active row, with a shorter list. */
  public Page excusing(Excused fewer) {
    return stored(version, fewer, number);
  }

  /**
   * Returns an active row as it is while its condition holds again, but its alert has yet to fire.
   */
  public Page keptOpen(long instantUs, Waited soFar) {
    return new Page(
        group,
        version,
        Phase.OPEN,
        sinceUs,
        instantUs,
        excused,
        members,
        soFar,
        servers,
        number,
        serverLabels,
        value,
        senders);
  }

  /** Returns the same row, whose wait counts for nothing, since it may have become longer. */
  Page waitingAnew(long fromUs, long beatUs) {
    return switch (phase) {
      case WAITING -> waiting(fromUs, fromUs, Waited.NOTHING);
      case OPEN -> isPresumed() ? this : keptOpen(atUs, new Waited(0, 0, beatUs));
      case CLOSING, GONE -> this;
    };
  }

  /** Returns a row that is waiting or open as it is once its condition has failed. */
  public Page withoutItsWait(long beatUs) {
    return phase == Phase.WAITING ? moved(Phase.GONE, atUs) : waitingAnew(atUs, beatUs);
  }

  /**
   * Returns an instant after which no failure of the condition has been recorded. That is {@link
   * Long#MAX_VALUE} unless the row has a wait, and the least of all once that has run in full.
   */
  public long unfailedAfterUs() {
    if (hasFinishedItsWait()) {
      return Long.MIN_VALUE;
    }
    return switch (phase) {
      case WAITING -> sinceUs;
      case OPEN -> waited.heldUs > 0 ? atUs : Long.MAX_VALUE;
      case CLOSING, GONE -> Long.MAX_VALUE;
    };
  }

  /** Returns whether the row shows that the wait of {@code for} has run in full. */
  public boolean hasFinishedItsWait() {
    return phase == Phase.OPEN && waited.equals(Waited.NOTHING);
  }

  public Page moved(Phase next, long instantUs) {
    return new Page(
        group,
        version,
        next,
        sinceUs,
        instantUs,
        next == Phase.GONE ? Excused.NOBODY : excused,
        members,
        waited,
        servers,
        number,
        serverLabels,
        value,
        next == Phase.GONE ? SenderCount.NONE : senders);
  }

  public Page naming(List<String> named) {
    return new Page(
        group,
        version,
        phase,
        sinceUs,
        atUs,
        excused,
        members,
        waited,
        named,
        number,
        serverLabels,
        value,
        senders);
  }

  public Page having(SenderCount count) {
    return new Page(
        group,
        version,
        phase,
        sinceUs,
        atUs,
        excused,
        members,
        waited,
        servers,
        number,
        serverLabels,
        value,
        count);
  }

  public Page labelled(SortedMap<String, String> ofServer) {
    return new Page(
        group, version, phase, sinceUs, atUs, excused, members, waited, servers, number, ofServer,
        value, senders);
  }

  public Page valued(@Nullable Range asItFired) {
    return new Page(
        group,
        version,
        phase,
        sinceUs,
        atUs,
        excused,
        members,
        waited,
        servers,
        number,
        serverLabels,
        asItFired,
        senders);
  }

  /** Returns the same row with a count of members, if it lacks one, as a converted page does. */
  public Page counted(int memberCount) {
    return members > 0 || !isActive()
        ? this
        : new Page(
            group,
            version,
            phase,
            sinceUs,
            atUs,
            excused,
            memberCount,
            waited,
            servers,
            number,
            serverLabels,
            value,
            senders);
  }

  /** Returns the same row with the fields that the catalog decides. */
  public Page stored(long newVersion, Excused list, int newNumber) {
    return new Page(
        group,
        newVersion,
        phase,
        sinceUs,
        atUs,
        list,
        members,
        waited,
        servers,
        newNumber,
        serverLabels,
        value,
        senders);
  }

  /** Returns the room that the row takes, without its list of the excused. */
  public long bytes() {
    return Pages.BYTES_PER_ROW + bytesOf(group) + bytesOf(serverLabels);
  }

  private static long bytesOf(Map<String, String> labels) {
    long bytes = 0;
    for (Map.Entry<String, String> label : labels.entrySet()) {
      bytes += label.getKey().length() + label.getValue().length();
    }
    return bytes;
  }

  void write(WireWriter out) {
    out.list(group.entrySet(), (label, o) -> o.text(label.getKey()).text(label.getValue()));
    int marked =
        PHASES.indexOf(phase)
            | (serverLabels.isEmpty() ? 0 : HAS_SERVER_LABELS)
            | (senders.equals(SenderCount.NONE) ? 0 : HAS_SENDERS)
            | (value == null ? 0 : HAS_VALUE)
            | (waited.hasRestarted ? HAS_RESTARTED : 0);
    out.unsigned(version).octet(marked).signed(sinceUs).signed(atUs);
    out.shared(excused, Excused::write).unsigned(members);
    out.unsigned(waited.heldUs)
        .unsigned(waited.pausedUs)
        .unsigned(waited.beatUs)
        .texts(servers)
        .unsigned(number);
    if (!serverLabels.isEmpty()) {
      out.labels(serverLabels);
    }
    if (value != null) {
      out.range(value);
    }
    if (!senders.equals(SenderCount.NONE)) {
      senders.write(out);
    }
  }

  static Page read(WireReader in) {
    SortedMap<String, String> group = new TreeMap<>();
    in.list(i -> Map.entry(i.text(), i.text()))
        .forEach(label -> group.put(label.getKey(), label.getValue()));
    long version = in.unsigned();
    int marked = in.octet();
    int phase = marked & ~(HAS_SERVER_LABELS | HAS_VALUE | HAS_RESTARTED | HAS_SENDERS);
    WireReader.require(phase < PHASES.size(), "an unknown phase");
    return new Page(
        group,
        version,
        PHASES.get(phase),
        in.signed(),
        in.signed(),
        in.shared(Excused.class, Excused::read),
        in.index(),
        new Waited(in.unsigned(), in.unsigned(), in.unsigned(), (marked & HAS_RESTARTED) != 0),
        in.texts(),
        in.index(),
        (marked & HAS_SERVER_LABELS) == 0 ? emptySortedMap() : in.labels(),
        (marked & HAS_VALUE) == 0 ? null : in.range(),
        (marked & HAS_SENDERS) == 0 ? SenderCount.NONE : SenderCount.read(in));
  }
}
