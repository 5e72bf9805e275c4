package io.leeway.catalog.old;

import static io.leeway.catalog.old.Fields.BYTES;
import static io.leeway.catalog.old.Fields.NUMBER;
import static io.leeway.catalog.old.Fields.OCTET;

import io.leeway.protocol.seal.Sha256;
import io.leeway.protocol.wire.WireReader;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Decides which of its clients' writes an old catalog passed over, as repeated or as too late. */
final class OldWrites {
  /** The subject of the command that began a restore. */
  static final String EVERYTHING = "everything";

  private static final int OUTCOMES_KEPT = 100_000;
  private static final int NUMBERS_KEPT = 40_000;
  private static final int KEYS_KEPT_AT_ANY_AGE = 50_000;
  private static final long KEY_GENERATION_US = TimeUnit.DAYS.toMicros(1);

  /** How a write was checked against later ones. The order is part of the format. */
  enum Check {
    NONE,
    STRICT,
    OWN,
    PART
  }

  /**
   * What a request said of itself.
   *
   * @param id the same for each try, or empty for a coordinator's own command
   * @param after the number of a write that came before it was sent
   * @param isUndated whether its client gave no such number, so that its key was kept for a day
   */
  record Key(String id, Check check, long after, String writer, boolean isUndated) {
    static Key read(String id, WireReader in, int version) {
      if (version < 6) {
        return new Key(id, id.isEmpty() ? Check.NONE : Check.STRICT, 0, "", false);
      }
      return new Key(id, in.choice(Check.values()), in.unsigned(), in.text(), in.flag());
    }

    private List<String> own(List<String> subjects) {
      return subjects.stream().map(subject -> "by " + writer + " " + subject).toList();
    }
  }

  private final Set<String> decidedKeys = new LinkedHashSet<>();
  private final Map<Long, Long> lastWrites = new LinkedHashMap<>();
  private Set<Long> undatedKeys = new HashSet<>();
  private Set<Long> olderUndatedKeys = new HashSet<>();
  private long generationBeganUs;
  private long sequence;
  private long lastOfAny;
  private long lastOfAll;

  long sequence() {
    return sequence;
  }

  void readOutcomes(WireReader in) {
    for (int left = in.length(); left > 0; left--) {
      decidedKeys.add(in.text());
      Fields.skip(in, OCTET, NUMBER, NUMBER, BYTES);
    }
  }

  void readOrder(WireReader in) {
    sequence = in.unsigned();
    lastOfAny = in.unsigned();
    lastOfAll = in.unsigned();
    for (int left = in.length(); left > 0; left--) {
      lastWrites.put(in.fixed64(), in.unsigned());
    }
    generationBeganUs = in.signed();
    for (Set<Long> generation : List.of(undatedKeys, olderUndatedKeys)) {
      Fields.readMap(in, hashes -> hashes.list(WireReader::fixed64))
          .values()
          .forEach(generation::addAll);
    }
  }

  void ageKeys(long stampUs) {
    if (Math.abs(stampUs - generationBeganUs) >= KEY_GENERATION_US
        && undatedKeys.size() + olderUndatedKeys.size() > KEYS_KEPT_AT_ANY_AGE) {
      olderUndatedKeys = undatedKeys;
      undatedKeys = new HashSet<>();
      generationBeganUs = stampUs;
    }
  }

  boolean isRepeated(Key key) {
    return decidedKeys.contains(key.id)
        || (key.isUndated
            && (undatedKeys.contains(hashOf(key.id)) || olderUndatedKeys.contains(hashOf(key.id))));
  }

  boolean isStale(Key key, List<String> subjects) {
    if (key.check == Check.NONE) {
      return false;
    } else if (key.after > sequence) {
      return true;
    } else if (subjects.contains(EVERYTHING)) {
      return lastOfAny > key.after;
    }
    List<String> checked = key.check == Check.OWN ? key.own(subjects) : subjects;
    return checked.stream()
        .anyMatch(subject -> lastWrites.getOrDefault(hashOf(subject), lastOfAll) > key.after);
  }

  void record(Key key, List<String> subjects, boolean isDone, Occasion now) {
    if (key.id.isEmpty()) {
      return;
    }
    decidedKeys.add(key.id);
    if (decidedKeys.size() > OUTCOMES_KEPT) {
      decidedKeys.remove(decidedKeys.iterator().next());
    }
    if (now.version() >= 6) {
      sequence++;
      if (key.isUndated) {
        undatedKeys.add(hashOf(key.id));
      }
      if (isDone && key.check != Check.PART) {
        number(key, subjects);
      }
    }
  }

  private void number(Key key, List<String> subjects) {
    if (key.check != Check.NONE) {
      lastOfAny = sequence;
    }
    if (subjects.contains(EVERYTHING)) {
      lastOfAll = sequence;
      lastWrites.clear();
    } else {
      subjects.forEach(this::markWritten);
      key.own(subjects).forEach(this::markWritten);
    }
  }

  private void markWritten(String subject) {
    long hash = hashOf(subject);
    lastWrites.remove(hash);
    lastWrites.put(hash, sequence);
    if (lastWrites.size() > NUMBERS_KEPT) {
      Iterator<Long> oldest = lastWrites.values().iterator();
      lastOfAll = oldest.next();
      oldest.remove();
    }
  }

  private static long hashOf(String text) {
    return ByteBuffer.wrap(Sha256.of(text.getBytes(StandardCharsets.UTF_8))).getLong();
  }
}
