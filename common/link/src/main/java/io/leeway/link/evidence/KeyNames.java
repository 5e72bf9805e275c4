package io.leeway.link.evidence;

import static io.leeway.protocol.wire.WireReader.require;

import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyTable;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.function.IntUnaryOperator;

/**
 * A session's dictionary, by which its digests name their keys. A digest begins with how many names
 * it takes to be known, and spells the keys that it adds. Each end adds them as it applies the
 * digest, so the two are always equal. A digest that knows only {@link Key#NONE} starts the
 * dictionary afresh.
 */
public final class KeyNames {
  /** Both ends forget the names once a digest has left them taking more memory than this. */
  private static final long MAX_BYTES = 4 << 20;

  private KeyTable known = new KeyTable();

  /** Names the keys of one digest that is being written, and leaves the dictionary as it is. */
  final class Namer implements IntUnaryOperator {
    private final KeyTable keys;
    private final KeyTable added = new KeyTable();

    Namer(KeyTable keys) {
      this.keys = keys;
    }

    @Override
    public int applyAsInt(int key) {
      int name = known.find(keys, key);
      return name >= 0 ? name : known.size() - 1 + added.numberOf(keys, key);
    }

    /** Writes the start of the digest, once all its keys have been named. */
    void write(WireWriter out) {
      out.unsigned(known.size()).unsigned(added.size() - 1);
      for (int key = 1; key < added.size(); key++) {
        added.key(key).writeFrontCoded(out);
      }
    }
  }

  /** Has the next digest that is written start afresh. */
  void forget() {
    known = new KeyTable();
  }

  /**
   * Reads the start of a digest, and returns what gives each of its names a number in a table, or
   * -1 if it is unknown.
   */
  IntUnaryOperator read(WireReader in, KeyTable keys) {
    int assumed = in.index();
    if (assumed == 1 && known.size() > 1) {
      forget();
    }
    KeyTable names = known;
    require(assumed == names.size(), "a digest has another dictionary");
    for (int left = in.length(); left > 0; left--) {
      int next = names.size();
      require(names.numberOf(Key.readFrontCoded(in)) == next, "a key has two names");
    }
    if (names.footprint() > MAX_BYTES) {
      forget();
    }
    return name -> name < names.size() ? names.numberIn(keys, name) : -1;
  }
}
