package io.leeway.protocol.datagram;

import io.leeway.protocol.keyed.ExpressionReading;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/**
 * What the silent senders that an agent has forgotten would add to one server expression. It is
 * asked for and sent as past beats are, so an agent that knows nothing of it replies {@link #NONE}.
 *
 * @param areUnknown whether there is such a sender whose values are lost, as after a restart
 * @param values if so, their keys are the names and values of such senders' labels, if those are
 *     known
 */
public record ForgottenValues(boolean areUnknown, List<KeyedValue> values) {
  public static final ForgottenValues NONE = new ForgottenValues(false, List.of());
  public static final ForgottenValues UNKNOWN = new ForgottenValues(true, List.of());

  // These stand in the place of beats.
  private static final long OF_VALUES = 0;
  private static final long OF_UNKNOWN = 1;

  /**
   * Asks about the senders that were forgotten since an instant. The request ends before any beat,
   * at the negated instant of the asking, which tells its reply from earlier ones.
   */
  public static ReplayRequest requestOf(
      String source, String asker, int zone, long expression, long sinceUs, long askedAtUs) {
    return new ReplayRequest(source, asker, zone, "", expression, sinceUs, -askedAtUs, 0);
  }

  /** Has an agent give up its silent senders for good. It confirms that with {@link #UNKNOWN}. */
  public static ReplayRequest requestToDrop(String source, String asker, int zone, long askedAtUs) {
    return requestOf(source, asker, zone, 0, Long.MAX_VALUE, askedAtUs);
  }

  public static boolean areDroppedBy(ReplayRequest request) {
    return areAskedBy(request) && request.fromUs() == Long.MAX_VALUE;
  }

  public static boolean areAskedBy(ReplayRequest request) {
    return request.untilUs() < 0;
  }

  /** Takes what {@link BeatValues#read} returns. */
  public static ForgottenValues of(Map<Long, List<KeyedValue>> read) {
    boolean areUnknown = read.containsKey(OF_UNKNOWN);
    return new ForgottenValues(
        areUnknown, read.getOrDefault(areUnknown ? OF_UNKNOWN : OF_VALUES, List.of()));
  }

  /**
   * Tells of senders that a restart has lost. It is never {@link #UNKNOWN}, which has other causes.
   *
   * @param labels each is the name and the value of a label of theirs. None says that any may be
   */
  public static ForgottenValues ofLostSenders(Collection<Key> labels) {
    Collection<Key> keys =
        labels.isEmpty() || labels.size() > ExpressionReading.MAX_KEYS ? List.of(Key.NONE) : labels;
    return new ForgottenValues(true, keys.stream().map(it -> KeyedValue.of(it, 0, 0)).toList());
  }

  /** Returns whether the senders whose values are lost had a label, and never with this value. */
  public boolean rulesOut(String name, String value) {
    List<List<String>> named =
        values.stream().map(it -> it.key().values()).filter(it -> it.indexOf(name) == 0).toList();
    return areUnknown && !named.isEmpty() && !named.contains(List.of(name, value));
  }

  public boolean isNone() {
    return equals(NONE);
  }

  public byte[] toBytes() {
    BeatValues out = new BeatValues();
    return isNone() || out.add(areUnknown ? OF_UNKNOWN : OF_VALUES, values)
        ? out.toBytes()
        : UNKNOWN.toBytes();
  }
}
