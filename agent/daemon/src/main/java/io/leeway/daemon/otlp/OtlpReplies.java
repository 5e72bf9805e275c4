package io.leeway.daemon.otlp;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnknownFieldSet;
import io.opentelemetry.proto.collector.metrics.v1.ExportMetricsServiceResponse;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.HttpStatus;
import org.apache.hc.core5.http.io.support.ClassicResponseBuilder;

/** Makes the replies that OTLP/HTTP prescribes, in the media type of the request. */
record OtlpReplies(String requestType) {
  private static final String PROTOBUF = "application/x-protobuf";
  private static final String JSON = "application/json";

  /** The number of the field {@code message} in {@code google.rpc.Status}. */
  private static final int STATUS_MESSAGE = 2;

  boolean isJson() {
    return requestType.equals(JSON);
  }

  boolean isProtobuf() {
    return requestType.equals(PROTOBUF);
  }

  /** Data that is refused makes a partial success, which a sender logs and does not retry. */
  ClassicHttpResponse success(Receipt receipt) {
    ExportMetricsServiceResponse.Builder body = ExportMetricsServiceResponse.newBuilder();
    if (receipt.messages().isEmpty()) {
      return reply(HttpStatus.SC_OK, body.build(), "{}");
    }
    String message = String.join("; ", receipt.messages());
    body.getPartialSuccessBuilder()
        .setRejectedDataPoints(receipt.rejectedPoints())
        .setErrorMessage(message);
    return reply(
        HttpStatus.SC_OK,
        body.build(),
        "{\"partialSuccess\":{\"rejectedDataPoints\":\"%s\",\"errorMessage\":%s}}"
            .formatted(receipt.rejectedPoints(), OtlpJson.quoted(message)));
  }

  ClassicHttpResponse failure(int status, String message) {
    UnknownFieldSet.Field field =
        UnknownFieldSet.Field.newBuilder()
            .addLengthDelimited(ByteString.copyFromUtf8(message))
            .build();
    return reply(
        status,
        UnknownFieldSet.newBuilder().addField(STATUS_MESSAGE, field).build(),
        "{\"message\":" + OtlpJson.quoted(message) + "}");
  }

  /** The JDK's client closes a connection after five idle seconds, unless it is told otherwise. */
  private ClassicHttpResponse reply(int status, MessageLite protobuf, String json) {
    return ClassicResponseBuilder.create(status)
        .setHeader("Keep-Alive", "timeout=" + OtlpServer.MAX_IDLE.toSeconds())
        .setEntity(
            isProtobuf() ? protobuf.toByteArray() : json.getBytes(UTF_8),
            ContentType.create(isProtobuf() ? PROTOBUF : JSON))
        .build();
  }
}
