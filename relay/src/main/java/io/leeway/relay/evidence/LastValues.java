package io.leeway.relay.evidence;

import static java.util.Objects.requireNonNull;

import io.leeway.link.Assignment;
import io.leeway.link.evidence.Layout;
import io.leeway.link.evidence.Recall;
import io.leeway.link.evidence.Recalled;
import io.leeway.protocol.keyed.KeyedValue;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The value that each source last gave to each question in one session, which decides whether a
 * page may end while the source is missing. A source is its id here, so its values outlast its
 * restart. A new session knows none, since another relay may have heard later ones.
 */
final class LastValues {
  private static final class Kept {
    long instantUs = Long.MIN_VALUE;
    int count;

    /** Null if there was no room for them. */
    @Nullable List<KeyedValue> values;

    int size;
  }

  private static final class OfSource {
    final Long2ObjectMap<Kept> byQuestion = new Long2ObjectOpenHashMap<>(0);

    /** Whether the source joined during the session, and none of its values has been forgotten. */
    boolean isComplete;

    int size;
  }

  private final Map<String, OfSource> byId = new HashMap<>();
  private final @Nullable OfSource[] byPosition;
  private final int mostPerSource;
  private LongSet questions;

  /**
   * Takes over what the session kept under its last roster, if it had one.
   *
   * @param room how many values may be kept in all
   */
  LastValues(Assignment assignment, int room, @Nullable LastValues earlier) {
    BitSet occupied = assignment.occupied();
    this.byPosition = new OfSource[assignment.sources().size()];
    this.mostPerSource = room / Math.max(1, occupied.cardinality());
    this.questions = earlier == null ? new LongOpenHashSet() : earlier.questions;
    for (int position : occupied.stream().toArray()) {
      String id = assignment.sources().get(position).id();
      OfSource source = earlier == null ? null : earlier.byId.get(id);
      if (source == null) {
        source = new OfSource();
        source.isComplete = earlier != null;
      }
      byId.put(id, source);
      byPosition[position] = source;
    }
  }

  void keep(int position, long question, long instantUs, int count, List<KeyedValue> values) {
    OfSource source = requireNonNull(byPosition[position]);
    Kept kept = source.byQuestion.get(question);
    if (kept == null) {
      kept = new Kept();
      source.byQuestion.put(question, kept);
    }
    if (kept.instantUs <= instantUs) {
      source.size -= kept.size;
      boolean fits = source.size + values.size() <= mostPerSource;
      kept.values = fits ? values : null;
      kept.size = fits ? values.size() : 0;
      kept.count = count;
      kept.instantUs = instantUs;
      source.size += kept.size;
    }
  }

  /** Forgets the questions that a layout no longer has. */
  void follow(Layout layout) {
    LongSet asked = new LongOpenHashSet();
    for (int number : layout.numbers()) {
      asked.add(requireNonNull(layout.subject(number)).question().key());
    }
    if (!asked.containsAll(questions)) {
      for (OfSource source : byId.values()) {
        if (source.byQuestion.keySet().retainAll(asked)) {
          source.isComplete = false;
          source.size = source.byQuestion.values().stream().mapToInt(kept -> kept.size).sum();
        }
      }
    }
    questions = asked;
  }

  /** Returns nothing if the source may have given a value that is not known here. */
  Optional<Recalled.LastValue> recall(Recall.Item item) {
    OfSource source = byId.get(item.server());
    Kept kept = source == null ? null : source.byQuestion.get(item.question());
    if (kept != null) {
      return Optional.ofNullable(kept.values)
          .map(values -> new Recalled.LastValue(item, kept.count, values));
    }
    return source != null && source.isComplete
        ? Optional.of(Recalled.LastValue.nothingOf(item))
        : Optional.empty();
  }
}
