package io.leeway.server;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.stream.Stream;

/** Speaks to a coordinator as curl would, and holds every reply to the OpenAPI description. */
record Http(URI coordinator) {
  private static final HttpClient CLIENT = HttpClient.newHttpClient();
  static final ObjectMapper JSON = new ObjectMapper();

  record Reply(int status, String text, String sequence) {
    JsonNode json() throws IOException {
      return JSON.readTree(text);
    }
  }

  Reply get(String path) throws IOException, InterruptedException {
    return send("GET", path, "");
  }

  /** Sends a request, and sends it again with a sequence if one is demanded. */
  Reply send(String method, String path, String body, String... headers)
      throws IOException, InterruptedException {
    Reply reply = sendOnce(method, path, body, headers);
    if (reply.status() != 428) {
      return reply;
    }
    Stream<String> sequence = Stream.of("Leeway-After-Sequence", reply.sequence());
    return sendOnce(
        method, path, body, Stream.concat(Stream.of(headers), sequence).toArray(String[]::new));
  }

  Reply sendOnce(String method, String path, String body, String... headers)
      throws IOException, InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(coordinator.resolve(path))
            .header("Content-Type", "application/x-www-form-urlencoded")
            .method(method, BodyPublishers.ofString(body));
    if (headers.length > 0) {
      request.headers(headers);
    }
    HttpResponse<String> response = CLIENT.send(request.build(), BodyHandlers.ofString());
    Description.check(response);
    return new Reply(
        response.statusCode(),
        response.body(),
        response.headers().firstValue("Leeway-Sequence").orElse(""));
  }
}
