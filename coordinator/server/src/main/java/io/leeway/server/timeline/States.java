package io.leeway.server.timeline;

import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Basis;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Status;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * How the labels of an answer are stored. Their enums are ordered by gravity and may gain members
 * anywhere, so no ordinal is written. Three of them share six bits, and a reason is its name.
 */
final class States {
  private static final List<Status> STATUSES =
      List.of(Status.BOUNDED, Status.WIDENED, Status.UNAVAILABLE);
  private static final List<Basis> BASES = List.of(Basis.ALL, Basis.REPORTED);
  private static final List<AlertState> VERDICTS =
      List.of(AlertState.CLEAR, AlertState.UNKNOWN, AlertState.FIRING);
  private static final Map<String, Reason> REASONS =
      Arrays.stream(Reason.values()).collect(Collectors.toMap(Reason::name, reason -> reason));

  private States() {}

  static int bitsOf(Status status, @Nullable Basis actOn, @Nullable AlertState alert) {
    return STATUSES.indexOf(status)
        | (actOn == null ? 0 : 1 + BASES.indexOf(actOn)) << 2
        | (alert == null ? 0 : 1 + VERDICTS.indexOf(alert)) << 4;
  }

  static Status statusIn(int bits) {
    return STATUSES.get(bits & 3);
  }

  static @Nullable Basis actOnIn(int bits) {
    return (bits >> 2 & 3) == 0 ? null : BASES.get((bits >> 2 & 3) - 1);
  }

  static @Nullable AlertState alertIn(int bits) {
    return (bits >> 4 & 3) == 0 ? null : VERDICTS.get((bits >> 4 & 3) - 1);
  }

  static String nameOf(@Nullable Reason reason) {
    return reason == null ? "" : reason.name();
  }

  /** Returns null for no reason, and for one that this version does not have. */
  static @Nullable Reason reasonNamed(String name) {
    return name.isEmpty() ? null : REASONS.get(name);
  }
}
