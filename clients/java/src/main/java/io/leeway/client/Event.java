package io.leeway.client;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** What a coordinator sends on a stream. */
sealed interface Event {
  record Heartbeat(long nowUs, boolean healthy) implements Event {}

  record Answered(Answer answer) implements Event {}

  record Estimated(Estimate estimate) implements Event {}

  record Noticed(Notice notice) implements Event {}

  record Deleted(String query) implements Event {}

  /** Returns null for a kind of event that this client does not know. */
  static @Nullable Event read(String name, byte[] data) throws IOException {
    return switch (name) {
      case "heartbeat" -> Json.read(data, Heartbeat.class);
      case "answer" -> new Answered(Json.read(data, Answer.class));
      case "estimate" -> new Estimated(Json.read(data, Estimate.class));
      case "notice" -> new Noticed(Json.read(data, Notice.class));
      case "deleted" -> Json.read(data, Deleted.class);
      default -> null;
    };
  }
}
