package io.leeway.relay.evidence;

import static java.util.Objects.requireNonNull;

import io.leeway.link.evidence.LastReport;
import io.leeway.link.evidence.LastReports;
import io.leeway.link.evidence.LastValue;
import io.leeway.protocol.time.TokenBucket;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the owner's copy of the missing sources' last reports true. A report that has changed is
 * replaced or withdrawn in the very next digest, so the owner never holds a value that this relay
 * knows to be outdated. Only the values themselves may have to wait for their turn.
 */
final class ReportTeller {
  /** Reads what a source last gave to a question, which is null if that was not kept. */
  interface Reader {
    @Nullable LastValue read(int position, long question);
  }

  /** Stands for a value that the {@link Reader} has. Few are needed, so none is copied. */
  static final LastValue UNREAD = new LastValue(Long.MIN_VALUE, 1, List.of());

  /** Beyond this, reports are paced, or the death of a site would break its relay's link. */
  private static final int BYTES_AT_ONCE = 1 << 20;

  private static final int BYTES_PER_SECOND = 100 << 10;

  /**
   * Every source of a new fleet has given nothing yet, which must not delay a dead one's report.
   */
  private static final int SHARE_FOR_NEWCOMERS = 16;

  private static final class Missing {
    final String id;
    final Long2ObjectMap<LastValue> lacked = new Long2ObjectOpenHashMap<>();

    /** Whether it sent no report. The owner is told so even if none of its values is known. */
    boolean isAbsent;

    @Nullable LastReport told;

    Missing(String id) {
      this.id = id;
    }
  }

  private final Reader reader;
  private final BitSet changed = new BitSet();
  private final List<String> withdrawn = new ArrayList<>();

  /** By position. It is null for a source that lacks nothing, as nearly all do. */
  private @Nullable Missing[] sources = {};

  private @Nullable TokenBucket pace;
  private @Nullable TokenBucket paceOfNewcomers;
  private long toldWeight;

  /** No value of this instant or an earlier one is told, since another relay may know better. */
  private long withheldUntilUs = Long.MIN_VALUE;

  /** The same for the values that were never released, and now cannot be. */
  private long lostUntilUs = Long.MIN_VALUE;

  ReportTeller(Reader reader) {
    this.reader = reader;
  }

  /** Notes that a source is missing from a question, unless that is already known. */
  void onLack(int position, String id, long question, LastValue last) {
    if (at(position, id).lacked.putIfAbsent(question, last) == null) {
      changed.set(position);
    }
  }

  /** Takes a value that the reader will no longer have. */
  void keep(int position, String id, long question, LastValue last) {
    at(position, id).lacked.put(question, last);
    changed.set(position);
  }

  void onValue(int position, long question) {
    Missing source = position < sources.length ? sources[position] : null;
    if (source != null && source.lacked.remove(question) != null) {
      changed.set(position);
    }
  }

  void onAbsent(int position, String id) {
    Missing source = at(position, id);
    if (!source.isAbsent) {
      source.isAbsent = true;
      changed.set(position);
    }
  }

  void onPresent(int position) {
    Missing source = position < sources.length ? sources[position] : null;
    if (source != null && source.isAbsent) {
      source.isAbsent = false;
      changed.set(position);
    }
  }

  void onLeft(int position) {
    Missing source = position < sources.length ? sources[position] : null;
    if (source != null) {
      withdraw(source);
      sources[position] = null;
      changed.clear(position);
    }
  }

  /** Forgets the questions that are no longer asked, except of the sources that are spared. */
  void retain(LongPredicate isAsked, BitSet spared) {
    for (int position = 0; position < sources.length; position++) {
      Missing source = sources[position];
      if (source != null
          && !spared.get(position)
          && source.lacked.keySet().removeIf((long question) -> !isAsked.test(question))) {
        changed.set(position);
      }
    }
  }

  /** A new session's owner has only the reports that it {@linkplain #onRefilled says} it has. */
  void onNewSession() {
    withdrawn.clear();
    toldWeight = 0;
    for (int position = 0; position < sources.length; position++) {
      if (sources[position] != null) {
        sources[position].told = null;
        changed.set(position);
      }
    }
  }

  void withholdUntil(long instantUs) {
    lostUntilUs = withheldUntilUs;
    withheldUntilUs = instantUs;
  }

  void release() {
    if (withheldUntilUs != lostUntilUs) {
      withheldUntilUs = lostUntilUs;
      IntStream.range(0, sources.length).filter(at -> sources[at] != null).forEach(changed::set);
    }
  }

  /** The relay has forgotten its own values, and so withholds none. */
  void onCleared() {
    withheldUntilUs = Long.MIN_VALUE;
    lostUntilUs = Long.MIN_VALUE;
  }

  /** Takes a report that the owner has. Its position is negative if the roster lacks its server. */
  void onRefilled(int position, LastReport report) {
    if (position < 0) {
      withdrawn.add(report.server());
      return;
    }
    Missing source = at(position, report.server());
    source.isAbsent = true;
    noteTold(source, report);
    changed.set(position);
  }

  /** Returns what the next digest must say. */
  LastReports.Changes takeChanges(int slots, long nowUs) {
    if (changed.isEmpty() && withdrawn.isEmpty()) {
      return LastReports.Changes.NONE;
    }
    List<LastReport> told = new ArrayList<>();
    for (int position : changed.stream().toArray()) {
      Missing source = requireNonNull(sources[position]);
      LastReport next = nextReport(position, LastReports.roomFor(slots), nowUs);
      if (next == null) {
        withdraw(source);
      } else if (!next.equals(source.told)) {
        noteTold(source, next);
        told.add(next);
      }
      if (next == null && !changed.get(position) && source.lacked.isEmpty()) {
        sources[position] = null;
      }
    }
    LastReports.Changes changes = new LastReports.Changes(told, List.copyOf(withdrawn));
    withdrawn.clear();
    return changes;
  }

  /** Returns null if the source needs no report. One that must wait stays among the changed. */
  private @Nullable LastReport nextReport(int position, long room, long nowUs) {
    Missing source = requireNonNull(sources[position]);
    SortedMap<Long, LastValue> values = new TreeMap<>();
    boolean isNewcomer = source.lacked.values().stream().allMatch(LastValue::isNothing);
    TokenBucket budget = budget(isNewcomer, nowUs);
    boolean hasItsTurn = source.lacked.isEmpty() || budget.tryTake(0, nowUs);
    changed.set(position, !hasItsTurn);
    if (hasItsTurn) {
      source.lacked.forEach((question, last) -> add(position, question, last, values));
    } else if (!isNewcomer) {
      return LastReport.pending(source.id);
    }
    LastReport report = LastReport.of(source.id, values);
    if (!values.isEmpty() && !report.equals(source.told)) {
      budget.take(report.weight(), nowUs);
      if (toldWeight - weightOf(source.told) + report.weight() > room) {
        values.clear();
        report = LastReport.of(source.id, values);
      }
    }
    return values.isEmpty() && !source.isAbsent ? null : report;
  }

  @SuppressWarnings("ReferenceEquality") // There is only one such marker.
  private void add(int position, long question, LastValue last, SortedMap<Long, LastValue> values) {
    LastValue value = last == UNREAD ? reader.read(position, question) : last;
    if (value != null && (value.isNothing() || value.instantUs() > withheldUntilUs)) {
      values.put(question, value);
    }
  }

  private TokenBucket budget(boolean isNewcomer, long nowUs) {
    if (pace == null || paceOfNewcomers == null) {
      pace = new TokenBucket(BYTES_AT_ONCE, BYTES_PER_SECOND, nowUs);
      paceOfNewcomers =
          new TokenBucket(
              (double) BYTES_AT_ONCE / SHARE_FOR_NEWCOMERS,
              (double) BYTES_PER_SECOND / SHARE_FOR_NEWCOMERS,
              nowUs);
    }
    return isNewcomer ? paceOfNewcomers : pace;
  }

  private void withdraw(Missing source) {
    if (source.told != null) {
      withdrawn.add(source.id);
      noteTold(source, null);
    }
  }

  private void noteTold(Missing source, @Nullable LastReport report) {
    toldWeight += weightOf(report) - weightOf(source.told);
    source.told = report;
  }

  private static int weightOf(@Nullable LastReport report) {
    return report == null ? 0 : report.weight();
  }

  private Missing at(int position, String id) {
    if (position >= sources.length) {
      sources = Arrays.copyOf(sources, 2 * position + 1);
    }
    if (sources[position] == null) {
      sources[position] = new Missing(id);
    }
    return sources[position];
  }
}
