package io.leeway.coordinator.keeper;

import io.leeway.coordinator.step.Step;
import io.leeway.coordinator.step.Step.Group;
import io.leeway.coordinator.step.Step.Value;
import io.leeway.coordinator.step.Unreported;
import io.leeway.model.formula.Truth;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;

/**
 * The bytes of one sequence's steps, for the disk and for peers. A confirmed gap has no bytes. The
 * steps that it decodes share their labels.
 *
 * <pre>
 * step:  | 15, if it is in doubt | unlisted value | count | labels' length, labels, value | ... |
 * value: | 7, if it is disputed | 11, count, flag and any effect (16), if some are unreported | 3 and last heard (16), if it has that | flags | certain (16), unless all | reported (16), unless the same | members | missing |
 * flags: | is NaN | reported differs | certain is not all | tolerated | reported exists (2) | exists (2) |
 * </pre>
 */
final class StepCodec {
  /** Stands for a confirmed gap, and is known by its identity. */
  static final Step GAP = new Step(List.of(), Value.UNKNOWN);

  private static final int MOST_LABELS_SHARED = 4_000;

  /** No flags have this value, so it can come before them. */
  private static final int HAS_LAST_HEARD = 3;

  /** Nor have they these. */
  private static final int IS_DISPUTED = 7;

  private static final int HAS_UNREPORTED = 11;
  private static final int IS_IN_DOUBT = 15;

  private static final int TOLERATED = 1 << 4;
  private static final int HAS_CERTAIN = 1 << 5;
  private static final int HAS_REPORTED = 1 << 6;
  private static final int IS_NAN = 1 << 7;
  private static final List<Truth> TRUTHS = List.of(Truth.FALSE, Truth.UNKNOWN, Truth.TRUE);

  private final Map<ByteBuffer, SortedMap<String, String>> labelsByBytes = new HashMap<>();

  @SuppressWarnings("ReferenceEquality") // A step may equal the gap, and still have been made.
  static boolean isGap(Step step) {
    return step == GAP;
  }

  static byte[] encode(Step step) {
    WireWriter out = new WireWriter();
    if (!isGap(step)) {
      WireWriter labels = new WireWriter();
      if (step.isInDoubt()) {
        out.octet(IS_IN_DOUBT);
      }
      write(step.unlisted(), out);
      out.list(
          step.groups(),
          (group, to) ->
              write(group.value(), to.bytes(labels.clear().labels(group.labels()).toBytes())));
    }
    return out.toBytes();
  }

  static int groupsIn(byte[] step) {
    WireReader in = readerOfValues(step);
    readValue(in);
    return in.length();
  }

  Step decode(byte[] bytes) {
    if (bytes.length == 0) {
      return GAP;
    } else if (labelsByBytes.size() > MOST_LABELS_SHARED) {
      labelsByBytes.clear();
    }
    WireReader in = readerOfValues(bytes);
    Value unlisted = readValue(in);
    return new Step(
        List.copyOf(in.list(from -> new Group(labelsOf(from.bytes()), readValue(from)))),
        unlisted.equals(Value.ABSENT) ? Value.ABSENT : unlisted,
        bytes[0] == IS_IN_DOUBT);
  }

  private static WireReader readerOfValues(byte[] step) {
    WireReader in = WireReader.ofTrusted(step);
    if (step[0] == IS_IN_DOUBT) {
      in.octet();
    }
    return in;
  }

  private SortedMap<String, String> labelsOf(byte[] bytes) {
    return labelsByBytes.computeIfAbsent(
        ByteBuffer.wrap(bytes),
        first -> Collections.unmodifiableSortedMap(WireReader.ofTrusted(bytes).labels()));
  }

  private static void write(Value value, WireWriter out) {
    boolean hasCertain = !value.certain().equals(Range.ALL);
    boolean hasReported = !value.reported().equals(value.certain());
    if (value.isDisputed()) {
      out.octet(IS_DISPUTED);
    }
    Unreported unreported = value.unreported();
    if (!unreported.equals(Unreported.NONE)) {
      out.octet(HAS_UNREPORTED).unsigned(unreported.count()).flag(unreported.isCarried());
      if (unreported.isCarried()) {
        out.range(Range.exactly(unreported.effect()));
      }
    }
    if (value.lastHeard() != null) {
      out.octet(HAS_LAST_HEARD).range(value.lastHeard());
    }
    out.octet(
        TRUTHS.indexOf(value.exists())
            | TRUTHS.indexOf(value.reportedExists()) << 2
            | (value.tolerated() ? TOLERATED : 0)
            | (hasCertain ? HAS_CERTAIN : 0)
            | (hasReported ? HAS_REPORTED : 0)
            | (value.isNaN() ? IS_NAN : 0));
    if (hasCertain) {
      out.range(value.certain());
    }
    if (hasReported) {
      out.range(value.reported());
    }
    out.unsigned(value.members()).unsigned(value.missing());
  }

  private static Value readValue(WireReader in) {
    int first = in.octet();
    boolean isDisputed = first == IS_DISPUTED;
    first = isDisputed ? in.octet() : first;
    Unreported unreported = Unreported.NONE;
    if (first == HAS_UNREPORTED) {
      unreported = new Unreported(in.index(), in.flag() ? in.range().lo() : Double.NaN);
      first = in.octet();
    }
    Range lastHeard = first == HAS_LAST_HEARD ? in.range() : null;
    int flags = lastHeard == null ? first : in.octet();
    Range certain = (flags & HAS_CERTAIN) == 0 ? Range.ALL : in.range();
    return new Value(
        TRUTHS.get(flags & 3),
        certain,
        TRUTHS.get(flags >> 2 & 3),
        (flags & HAS_REPORTED) == 0 ? certain : in.range(),
        in.index(),
        in.index(),
        (flags & TOLERATED) != 0,
        (flags & IS_NAN) != 0,
        lastHeard,
        isDisputed,
        unreported);
  }
}
