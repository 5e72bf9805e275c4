package io.leeway.server.http.watch;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Estimate;
import io.leeway.coordinator.answer.Notice;
import io.leeway.server.http.answers.AnswerJson;
import io.leeway.server.http.request.Json;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A server-sent event. It is encoded once for all the streams that carry it, when the first has
 * room for it. Use it on the API's loop.
 */
final class Event {
  static final long UNORDERED = Long.MIN_VALUE;

  record Heartbeat(long nowUs, boolean healthy) {}

  record Deleted(String query) {}

  record NoticeJson(
      String query,
      long revision,
      @Nullable Map<String, String> labels,
      String source,
      long fromUs,
      long untilUs,
      @Nullable Double lo,
      @Nullable Double hi,
      @Nullable AlertState alert) {}

  record EstimateJson(
      String query, @Nullable Map<String, String> labels, long atUs, long answerUs, double value) {}

  private final String name;
  private final Supplier<Object> data;
  private final long timestampUs;
  private final long expiresUs;
  private byte @Nullable [] bytes;

  private Event(String name, Supplier<Object> data, long timestampUs, long expiresUs) {
    this.name = name;
    this.data = data;
    this.timestampUs = timestampUs;
    this.expiresUs = expiresUs;
  }

  byte[] bytes() {
    if (bytes == null) {
      bytes = encode(name, data.get());
    }
    return bytes;
  }

  /** Returns an answer's, or else {@link #UNORDERED}. */
  long timestampUs() {
    return timestampUs;
  }

  /** Returns from when it must not be written. */
  long expiresUs() {
    return expiresUs;
  }

  static Event answer(Answer answer) {
    return new Event(
        "answer", () -> AnswerJson.of(answer), answer.timestampUs(), answer.expiresUs());
  }

  static Event notice(Notice notice) {
    return lasting(
        "notice",
        new NoticeJson(
            notice.query(),
            notice.revision(),
            notice.labels().isEmpty() ? null : notice.labels(),
            notice.source(),
            notice.when().earliestUs(),
            notice.when().latestUs(),
            notice.atLeast() ? notice.value() : null,
            notice.atLeast() ? null : notice.value(),
            notice.firing() ? AlertState.FIRING : null));
  }

  static Event estimate(Estimate estimate) {
    EstimateJson json =
        new EstimateJson(
            estimate.query(),
            estimate.labels().isEmpty() ? null : estimate.labels(),
            estimate.atUs(),
            estimate.answerUs(),
            estimate.value());
    return new Event("estimate", () -> json, UNORDERED, estimate.expiresUs());
  }

  static Event deleted(String query) {
    return lasting("deleted", new Deleted(query));
  }

  static Event heartbeat(long nowUs, boolean healthy) {
    return lasting("heartbeat", new Heartbeat(nowUs, healthy));
  }

  private static Event lasting(String name, Object data) {
    return new Event(name, () -> data, UNORDERED, Long.MAX_VALUE);
  }

  private static byte[] encode(String name, Object data) {
    byte[] head = ("event: " + name + "\ndata: ").getBytes(US_ASCII);
    byte[] json = Json.write(data);
    ByteBuffer bytes = ByteBuffer.allocate(head.length + json.length + 2);
    return bytes.put(head).put(json).put((byte) '\n').put((byte) '\n').array();
  }
}
