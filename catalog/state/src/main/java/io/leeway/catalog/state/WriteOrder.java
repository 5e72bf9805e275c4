package io.leeway.catalog.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.leeway.catalog.state.Outcome.Kind;
import io.leeway.catalog.state.WriteKey.Check;
import io.leeway.protocol.seal.Sha256;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a write from undoing one that its client had not seen, with no use of any clock.
 *
 * <p>Clients' writes are numbered in sequence, and each thing, such as one query, keeps the number
 * of its last write. A write names the number that its client last saw, and is refused if its thing
 * has a higher one. A write that names none may only create a thing that was not deleted, or repeat
 * what is in force. See journal/writes-name-what-they-replace.md.
 */
final class WriteOrder {
  private static final Logger LOG = LoggerFactory.getLogger(WriteOrder.class);

  /** A try fails needlessly if this many other things are written during its round trip. */
  private static final int NUMBERS_KEPT = 40_000;

  /** A deleted name can be created with no sequence once this many others have been deleted. */
  static final int DELETIONS_KEPT = 100_000;

  private static final Pattern CONTROL = Pattern.compile("\\p{Cc}");

  private static final Outcome STALE =
      Outcome.failed(
          Kind.STALE,
          "this try changed nothing, since it might undo a write that came after the sequence it"
              + " names");

  private static final Outcome NEEDS_SEQUENCE =
      Outcome.failed(
          Kind.NEEDS_SEQUENCE,
          "this try changed nothing, since it would replace or delete something, or bring back what"
              + " was deleted, and names no sequence");

  /** By a hash of the thing, the oldest first. */
  private final Long2LongLinkedOpenHashMap lastWrites = new Long2LongLinkedOpenHashMap();

  /** Hashes of the things whose last write deleted them, the oldest first. */
  private final LongLinkedOpenHashSet deleted = new LongLinkedOpenHashSet();

  private final WriteTurns turns = new WriteTurns();

  private long sequence;

  /** The number of the last write of any thing. */
  private long lastOfAny;

  /** Every thing is taken to have been written at this number, if not since. */
  private long lastOfAll;

  long sequence() {
    return sequence;
  }

  /** Goes on from a converted catalog's sequence, as if every thing had just been written. */
  void startAfter(long oldSequence) {
    sequence = oldSequence + 1;
    lastOfAny = sequence;
    lastOfAll = sequence;
  }

  /** Returns why a write must not be made, or null if it may be. */
  @Nullable Outcome refusalOf(WriteKey key, List<Edit> edits) {
    return switch (key.check()) {
      case NONE -> null;
      case PLAIN -> edits.stream().allMatch(this::undoesNothing) ? null : NEEDS_SEQUENCE;
      case STRICT, PART -> isOvertaken(key, edits) ? STALE : null;
      case PLANNED ->
          isOvertaken(key, edits) || lastWriteOf(Edit.PLAN) > key.sequence() ? STALE : null;
    };
  }

  /** Counts a refusal in the log against the tokens whose writes made it stale. */
  void recordRefusal(WriteKey key, List<Edit> edits, long stampUs) {
    overtakenThings(key, edits).forEach(thing -> turns.onStale(thing, key, stampUs));
  }

  /** Notes a write that was not stale, and failed for a reason of its own. It has had its turn. */
  void recordFailure(WriteKey key, List<Edit> edits) {
    edits.forEach(edit -> turns.onFailed(edit.thing(), key.writer()));
  }

  /** Returns whether a stale write must reach the log, so that it is counted. */
  boolean wouldCountRefusal(WriteKey key, List<Edit> edits) {
    return overtakenThings(key, edits).anyMatch(thing -> turns.wouldCount(thing, key));
  }

  boolean mustPause(WriteKey key, List<Edit> edits, long nowUs) {
    return key.check() != Check.PART
        && edits.stream().anyMatch(edit -> turns.mustPause(edit.thing(), key.writer(), nowUs));
  }

  private Stream<String> overtakenThings(WriteKey key, List<Edit> edits) {
    Stream<String> written = edits.stream().map(Edit::thing);
    Stream<String> checked =
        switch (key.check()) {
          case NONE, PLAIN -> Stream.empty();
          case STRICT, PART -> written;
          case PLANNED -> Stream.concat(written, Stream.of(Edit.PLAN));
        };
    return checked.filter(thing -> lastWriteOf(thing) > key.sequence());
  }

  private boolean isOvertaken(WriteKey key, List<Edit> edits) {
    return key.sequence() > sequence
        || edits.stream().anyMatch(edit -> lastWriteOf(edit.thing()) > key.sequence());
  }

  private boolean undoesNothing(Edit edit) {
    if (edit.thing().equals(Edit.EVERYTHING)) {
      return lastOfAny == 0;
    }
    return edit.changesNothing()
        || (edit.before() == null && !deleted.contains(hashOf(edit.thing())));
  }

  /** Returns whether a thing's last write deleted it, as far as deletions are remembered. */
  boolean wasDeleted(String thing) {
    return deleted.contains(hashOf(thing));
  }

  private long lastWriteOf(String thing) {
    return thing.equals(Edit.EVERYTHING)
        ? lastOfAny
        : lastWrites.getOrDefault(hashOf(thing), lastOfAll);
  }

  /**
   * Numbers a client's write that is done. One that changed nothing counts too, since its client
   * may have given up another that is still on its way.
   */
  void record(WriteKey key, List<Edit> edits) {
    if (key.check() != Check.PART) {
      lastOfAny = ++sequence;
      edits.forEach(this::markWritten);
      edits.forEach(edit -> turns.onWritten(edit.thing(), key.writer(), sequence));
    }
  }

  /** Logs what the write that has just been recorded changed. */
  void log(WriteKey key, List<Edit> edits, long stampUs) {
    edits.stream()
        .filter(edit -> !edit.changesNothing())
        .forEach(edit -> logEdit(key, edit, stampUs));
  }

  private void markWritten(Edit edit) {
    if (edit.thing().equals(Edit.EVERYTHING)) {
      lastOfAll = sequence;
      lastWrites.clear();
      return;
    }
    long hash = hashOf(edit.thing());
    lastWrites.putAndMoveToLast(hash, sequence);
    if (lastWrites.size() > NUMBERS_KEPT) {
      lastOfAll = lastWrites.removeFirstLong();
    }
    // The beginning of a load does not say whether it will clear the inventory.
    if (edit.after() == null || edit.thing().equals(Edit.INVENTORY)) {
      deleted.addAndMoveToLast(hash);
    } else {
      deleted.remove(hash);
    }
    if (deleted.size() > DELETIONS_KEPT) {
      deleted.removeFirstLong();
    }
  }

  private void logEdit(WriteKey key, Edit edit, long stampUs) {
    LOG.info(
        "write {} at {} by {}: {} was {} and is {}",
        key.check() == Check.PART ? key.sequence() : sequence,
        Instant.EPOCH.plus(stampUs, ChronoUnit.MICROS),
        key.writer().isEmpty() ? "(no token)" : key.writer(),
        edit.thing(),
        onOneLine(edit.before()),
        onOneLine(edit.after()));
  }

  private static String onOneLine(@Nullable String text) {
    return text == null ? "absent" : "`" + CONTROL.matcher(text).replaceAll(" ") + "`";
  }

  private static long hashOf(String thing) {
    return ByteBuffer.wrap(Sha256.of(thing.getBytes(UTF_8))).getLong();
  }

  void write(WireWriter out) {
    out.unsigned(sequence).unsigned(lastOfAny).unsigned(lastOfAll);
    out.list(
        lastWrites.long2LongEntrySet(),
        (last, o) -> o.fixed64(last.getLongKey()).unsigned(last.getLongValue()));
    out.list(deleted, (hash, o) -> o.fixed64(hash));
  }

  void read(WireReader in) {
    sequence = in.unsigned();
    lastOfAny = in.unsigned();
    lastOfAll = in.unsigned();
    for (int left = in.length(); left > 0; left--) {
      lastWrites.put(in.fixed64(), in.unsigned());
    }
    deleted.addAll(in.list(WireReader::fixed64));
  }
}
