package io.leeway.catalog.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.leeway.catalog.state.Command.BeginWrite;
import io.leeway.catalog.state.LogEntry.Request;
import io.leeway.catalog.state.Outcome.Kind;
import io.leeway.protocol.seal.Sha256;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a write that was held up from undoing a later one, with no use of any clock.
 *
 * <p>Clients' writes are numbered in sequence, and each subject, such as one query, keeps the
 * number of its last write. A try of a write names a number from before it was sent. Any write that
 * its client made afterwards has a higher number, so the try is refused if its subject has one. A
 * client that is still waiting tries again with the latest number, and one that has moved on does
 * not.
 *
 * <p>Each subject also keeps the number of each token's last write of it. A try that is judged by
 * that alone cannot be held off by another token that never stops writing.
 */
public final class WriteOrder {
  /** A write that is not more than this far behind still has its outcome kept, if it was made. */
  public static final long RECENT_WRITES = Catalog.OUTCOMES_KEPT / 2;

  /** A write takes two, so a try fails needlessly if half as many come during its round trip. */
  private static final int NUMBERS_KEPT = 40_000;

  static final Outcome STALE =
      Outcome.failed(
          Kind.STALE,
          "this try changed nothing, since it might undo a write that was made after it was sent;"
              + " send it again if you still want it");

  /** By a hash of the subject, or of a token and the subject, the oldest first. */
  private final LinkedHashMap<Long, Long> lastWrites = new LinkedHashMap<>();

  private final UndatedKeys undatedKeys = new UndatedKeys();
  private long sequence;

  /** The number of the last write of any subject. */
  private long lastOfAny;

  /** Every subject is taken to have been written at this number, if not since. */
  private long lastOfAll;

  long sequence() {
    return sequence;
  }

  boolean isStale(Request request) {
    long after = request.key().sequence();
    return switch (request.key().check()) {
      case NONE -> false;
      case STRICT, PART ->
          after > sequence || lastWriteOf(request.command(), subjectsOf(request.command())) > after;
      case OWN ->
          after > sequence || lastWriteOf(request.command(), ownSubjectsOf(request)) > after;
    };
  }

  void ageUndatedKeys(long stampUs) {
    undatedKeys.age(stampUs);
  }

  /** Why a write that has no outcome yet cannot be checked, or null if it can. */
  @Nullable Outcome refusalOf(WriteKey key) {
    return key.isUndated() ? undatedKeys.refusalOf(key) : null;
  }

  /** Numbers a client's write that is not stale. The parts of a write share its number. */
  void record(Request request, Outcome outcome) {
    sequence++;
    if (request.key().isUndated()) {
      undatedKeys.add(request.key());
    }
    if (outcome.kind() != Kind.DONE || request.key().check() == WriteKey.Check.PART) {
      return;
    }
    // The coordinators' own writes are unchecked, and a restore undoes none of them.
    if (request.key().check() != WriteKey.Check.NONE) {
      lastOfAny = sequence;
    }
    if (isOfEverything(request.command())) {
      lastOfAll = sequence;
      lastWrites.clear();
    }
    subjectsOf(request.command()).forEach(this::markWritten);
    ownSubjectsOf(request).forEach(this::markWritten);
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

  private long lastWriteOf(Command command, List<String> subjects) {
    if (isOfEverything(command)) {
      return lastOfAny;
    }
    return subjects.stream()
        .mapToLong(subject -> lastWrites.getOrDefault(hashOf(subject), lastOfAll))
        .max()
        .orElse(0);
  }

  private static List<String> ownSubjectsOf(Request request) {
    return subjectsOf(request.command()).stream()
        .map(subject -> "by " + request.key().writer() + " " + subject)
        .toList();
  }

  private static boolean isOfEverything(Command command) {
    return command instanceof BeginWrite begin && begin.scope() == BeginWrite.Scope.EVERYTHING;
  }

  /** Every command that a client can cause must be listed here. */
  private static List<String> subjectsOf(Command command) {
    if (command instanceof Command.PutQuery put) {
      return List.of("query " + put.id());
    } else if (command instanceof Command.DeleteQuery delete) {
      return List.of("query " + delete.id());
    } else if (command instanceof Command.RestoreQueries backup) {
      return backup.queries().stream().map(query -> "query " + query.id()).toList();
    } else if (command instanceof RestoreEpisodes saved) {
      return List.of("query " + saved.query().id());
    } else if (command instanceof Command.DeclareMetric declare) {
      return List.of("metric " + declare.metric().name());
    } else if (command instanceof Command.DeleteMetric delete) {
      return List.of("metric " + delete.name());
    } else if (command instanceof Command.Configure) {
      return List.of("settings");
    } else if (command instanceof Command.Enrol enrol) {
      return enrol.members().stream().map(member -> "source " + member.id()).toList();
    } else if (command instanceof FleetChange.RestoreSources restore) {
      return restore.sources().stream().map(member -> "source " + member.id()).toList();
    } else if (command instanceof Command.Retire retire) {
      return retire.sources().stream().map(id -> "source " + id).toList();
    } else if (command instanceof Command.Drain drain) {
      return List.of("coordinator " + drain.coordinator());
    } else if (command instanceof Command.Forget forget) {
      return List.of("coordinator " + forget.coordinator());
    } else if (command instanceof Command.ForgetRelay forget) {
      return List.of("relay " + forget.zone() + " " + forget.relay());
    } else if (command instanceof FleetChange.StartMaintenance start) {
      return List.of("window " + start.name());
    } else if (command instanceof FleetChange.EndMaintenance end) {
      return List.of("window " + end.name());
    } else if (command instanceof FleetChange.RestoreMaintenance restore) {
      return List.of("window " + restore.part().name());
    } else if (command instanceof FleetChange.ConfirmRetirements) {
      return List.of("retirements");
    } else if (command instanceof FleetChange.Expect
        || command instanceof FleetChange.RestoreRetired
        || command instanceof FleetChange.StopExpecting
        || command.equals(new BeginWrite(BeginWrite.Scope.INVENTORY))) {
      return List.of("inventory");
    }
    return List.of();
  }

  /** Two subjects with one hash would only cost each other a retry. */
  static long hashOf(String subject) {
    return ByteBuffer.wrap(Sha256.of(subject.getBytes(UTF_8))).getLong();
  }

  void write(WireWriter out) {
    out.unsigned(sequence).unsigned(lastOfAny).unsigned(lastOfAll);
    out.list(
        lastWrites.entrySet(), (last, o) -> o.fixed64(last.getKey()).unsigned(last.getValue()));
    undatedKeys.write(out);
  }

  void read(WireReader in) {
    sequence = in.unsigned();
    lastOfAny = in.unsigned();
    lastOfAll = in.unsigned();
    for (int left = in.length(); left > 0; left--) {
      lastWrites.put(in.fixed64(), in.unsigned());
    }
    undatedKeys.read(in);
  }
}
