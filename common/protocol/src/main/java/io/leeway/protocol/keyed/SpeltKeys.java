package io.leeway.protocol.keyed;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A dictionary's keys, kept as they were sent. Decoded they take ten times more, so only a {@link
 * KeyPool} keeps them that way, and it is limited for all of a zone's dictionaries together.
 */
final class SpeltKeys {
  /** Names this dictionary to the pool, which may outlive it. */
  private final Object handle = new Object();

  private byte[] bytes = {};

  /** Where each key begins, and then where the last one ends. */
  private int[] starts = {0};

  int size() {
    return starts.length - 1;
  }

  int footprint() {
    return bytes.length + Integer.BYTES * starts.length;
  }

  void addAll(List<Key> keys) {
    ByteArrayOutputStream all = new ByteArrayOutputStream();
    all.writeBytes(bytes);
    int next = starts.length;
    starts = Arrays.copyOf(starts, next + keys.size());
    for (Key key : keys) {
      WireWriter out = new WireWriter();
      key.write(out);
      all.writeBytes(out.toBytes());
      starts[next++] = all.size();
    }
    bytes = all.toByteArray();
  }

  /** Returns a view that decodes each key when it is asked for. It is not to be kept. */
  List<Key> decodedIn(KeyPool pool) {
    @Nullable Key[] decoded = pool.slotsOf(handle, size());
    return new AbstractList<>() {
      @Override
      public int size() {
        return decoded.length;
      }

      @Override
      public Key get(int number) {
        Key key = decoded[number];
        if (key == null) {
          key = pool.intern(decode(number));
          decoded[number] = key;
        }
        return key;
      }
    };
  }

  private Key decode(int number) {
    int length = starts[number + 1] - starts[number];
    return WireReader.decode(ByteBuffer.wrap(bytes, starts[number], length), Key::read);
  }
}
