package io.leeway.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;

/** A stream as the server sends it, without the ordering and expiry that a client would add. */
final class RawWatch implements AutoCloseable {
  private static final int RECEIVE_BUFFER_BYTES = 16 << 10;

  record Event(String name, JsonNode data) {}

  private final Socket socket = new Socket();
  private final BufferedReader lines;
  private long lastId;

  /** It asks in HTTP/1.0, so that the body is not cut into chunks. */
  RawWatch(URI coordinator, String parameters, long lastEventId) throws IOException {
    socket.setReceiveBufferSize(RECEIVE_BUFFER_BYTES);
    socket.setSoTimeout(30_000);
    socket.connect(new InetSocketAddress(coordinator.getHost(), coordinator.getPort()));
    String request = "GET /v1/watch%s HTTP/1.0\r\nHost: localhost\r\nLast-Event-ID: %d\r\n\r\n";
    socket.getOutputStream().write(request.formatted(parameters, lastEventId).getBytes(UTF_8));
    lines = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
  }

  long lastId() {
    return lastId;
  }

  Event next() throws IOException {
    String name = "";
    for (String line = lines.readLine(); line != null; line = lines.readLine()) {
      String value = line.substring(line.indexOf(' ') + 1);
      if (line.startsWith("id: ")) {
        lastId = Long.parseLong(value);
      } else if (line.startsWith("event: ")) {
        name = value;
      } else if (line.startsWith("data: ")) {
        Description.checkEvent(name, value);
        return new Event(name, Http.JSON.readTree(value));
      }
    }
    throw new EOFException("the stream ended");
  }

  JsonNode next(String name) throws IOException {
    Event event = next();
    while (!event.name().equals(name)) {
      event = next();
    }
    return event.data();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
