package io.leeway.fuzz;

import io.leeway.coordinator.frame.CoordinatorFrames;
import io.leeway.link.Frame;
import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.Update;
import io.leeway.model.membership.Pins;
import io.leeway.model.roster.Positions;
import io.leeway.protocol.datagram.Datagram;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.wire.Bytes;
import io.leeway.protocol.wire.MalformedMessageException;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.protocol.wire.MessageCodec.Message;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.RecordComponent;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Gives one field of a message, however deep, an awkward value. It works by reflection, so a new
 * kind of message is covered as soon as it is sent.
 */
record Distortion(Choices choices) {
  private static final List<Long> LONGS =
      List.of(0L, 1L, -1L, 1L << 31, 1L << 40, 1L << 62, -1L << 62, Long.MAX_VALUE, Long.MIN_VALUE);
  private static final List<Long> STEPS =
      List.of(1L, -1L, 50_000L, -900_000L, Timetable.DEFAULT.beatUs(), -Timetable.DEFAULT.beatUs());
  private static final List<Integer> INDEXES =
      List.of(0, 1, 2, 3, 4, 64, 19_999, Integer.MAX_VALUE);
  private static final List<Integer> BITS = List.of(0, 1, 2, 3, 4, 64, 19_999, 1_000_000);
  private static final List<Double> DOUBLES =
      List.of(
          0.0,
          -1.0,
          1_000.0,
          -1_000.0,
          3e38,
          -3e38,
          1e-44,
          Double.MAX_VALUE,
          Double.NaN,
          Double.POSITIVE_INFINITY,
          Double.NEGATIVE_INFINITY);
  private static final List<String> TEXTS =
      List.of("", "a1", "a2", "a9", "b1", "load", "site", "\n", "x".repeat(101));

  /** Nothing, if the result would not get past the decoder. */
  List<Message> of(Message message) {
    Object distorted = distort(message);
    return distorted instanceof Frame frame
        ? asReceived(CoordinatorFrames.WIRE, frame)
        : asReceived(Datagram.WIRE, (Datagram) distorted);
  }

  private <M extends Message> List<Message> asReceived(MessageCodec<M> wire, M message) {
    try {
      return List.of(wire.decode(ByteBuffer.wrap(wire.encode(message))));
    } catch (MalformedMessageException refused) {
      return List.of();
    }
  }

  private Object distort(Object value) {
    if (value instanceof Long number) {
      return choices.below(2) == 0 ? choices.oneOf(LONGS) : number + choices.oneOf(STEPS);
    } else if (value instanceof Integer) {
      return choices.oneOf(INDEXES);
    } else if (value instanceof Double) {
      return choices.oneOf(DOUBLES);
    } else if (value instanceof Float) {
      return choices.oneOf(DOUBLES).floatValue();
    } else if (value instanceof Boolean flag) {
      return !flag;
    } else if (value instanceof String) {
      return choices.oneOf(TEXTS);
    } else if (value instanceof Digest.Changes changes && choices.below(2) == 0) {
      return distortUpdates(changes);
    } else if (value instanceof Enum<?> constant) {
      return choices.oneOf(List.of(constant.getDeclaringClass().getEnumConstants()));
    } else if (value instanceof Bytes bytes && bytes.length() > 0) {
      byte[] changed = bytes.toArray();
      changed[choices.below(changed.length)] = (byte) choices.below(256);
      return Bytes.of(changed);
    } else if (value instanceof Key) {
      return Key.of(choices.oneOf(TEXTS), choices.oneOf(TEXTS));
    } else if (value instanceof BitSet bits) {
      return flipOne((BitSet) bits.clone());
    } else if (value instanceof KeyedValue keyed && choices.below(2) == 0) {
      return withExtremeEnds(keyed);
    } else if (value instanceof Positions) {
      return Positions.of(flipOne(flipOne(new BitSet())));
    } else if (value instanceof Pins) {
      return new Pins(new TreeMap<>(Map.of(choices.oneOf(TEXTS), List.of(choices.oneOf(TEXTS)))));
    } else if (value instanceof SortedMap) {
      SortedMap<String, String> labels = new TreeMap<>();
      labels.put(choices.oneOf(TEXTS), choices.oneOf(TEXTS));
      return labels;
    } else if (value instanceof List<?> items) {
      return items.isEmpty() ? items : distortList(new ArrayList<>(items));
    }
    return value instanceof Record record ? distortRecord(record) : value;
  }

  /** A digest's updates are encoded apart, and a changed byte would seldom leave them readable. */
  private Digest.Changes distortUpdates(Digest.Changes changes) {
    try {
      List<Update> updates = new ArrayList<>();
      for (Update update : Update.decode(changes.updates())) {
        updates.add(choices.below(2) == 0 ? (Update) distort(update) : update);
      }
      return new Digest.Changes(
          changes.plans(),
          changes.factors(),
          Update.encode(updates),
          changes.recentres(),
          changes.groups());
    } catch (MalformedMessageException | IllegalArgumentException cannotBeEncoded) {
      return changes;
    }
  }

  /** A value's ends must be in order, so they are both changed at once. */
  private KeyedValue withExtremeEnds(KeyedValue value) {
    List<Double> numbers = DOUBLES.stream().filter(number -> !number.isNaN()).toList();
    double one = choices.oneOf(numbers);
    double other = choices.oneOf(numbers);
    return new KeyedValue(
        value.key(), Math.min(one, other), Math.max(one, other), value.surely(), value.possibly());
  }

  private BitSet flipOne(BitSet bits) {
    bits.flip(choices.oneOf(BITS));
    return bits;
  }

  private List<@Nullable Object> distortList(List<@Nullable Object> items) {
    int index = choices.below(items.size());
    Object item = items.get(index);
    switch (choices.below(5)) {
      case 0 -> items.remove(index);
      case 1 -> items.add(item);
      default -> items.set(index, item == null ? null : distort(item));
    }
    return items;
  }

  /** Most of a message is in its lists, so they get more than their share. */
  private int chooseAmong(Object[] fields) {
    List<Integer> tickets = new ArrayList<>();
    for (int index = 0; index < fields.length; index++) {
      boolean rich = fields[index] instanceof List<?> items && !items.isEmpty();
      tickets.addAll(Collections.nCopies(rich ? fields.length : 1, index));
    }
    return choices.oneOf(tickets);
  }

  private Object distortRecord(Record record) {
    RecordComponent[] components = record.getClass().getRecordComponents();
    Class<?>[] types = new Class<?>[components.length];
    Object[] fields = new Object[components.length];
    try {
      for (int index = 0; index < components.length; index++) {
        types[index] = components[index].getType();
        fields[index] = components[index].getAccessor().invoke(record);
      }
      int chosen = chooseAmong(fields);
      if (fields[chosen] != null) {
        fields[chosen] = distort(fields[chosen]);
      }
      return record.getClass().getConstructor(types).newInstance(fields);
    } catch (InvocationTargetException refusedByItsConstructor) {
      return record;
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("a message is made of public records", e);
    }
  }
}
