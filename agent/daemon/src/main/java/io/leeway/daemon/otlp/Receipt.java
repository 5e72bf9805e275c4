package io.leeway.daemon.otlp;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** What was refused of a request. It names one example of each kind of refusal. */
final class Receipt {
  private final Map<Refusal, String> messages = new EnumMap<>(Refusal.class);
  private long rejectedPoints;

  void refuse(Refusal refusal, String subject, int points) {
    messages.putIfAbsent(refusal, refusal.about(subject));
    rejectedPoints += points;
  }

  void add(Receipt part) {
    part.messages.forEach(messages::putIfAbsent);
    rejectedPoints += part.rejectedPoints;
  }

  long rejectedPoints() {
    return rejectedPoints;
  }

  List<String> messages() {
    return List.copyOf(messages.values());
  }
}
