package io.leeway.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Cuts the bytes of a Server-Sent Events stream into events, wherever its buffers may end. */
final class EventParser {
  /** Above the largest answer: 1,000 groups that each rank 100 sources take up to 40 MB. */
  private static final int MAX_EVENT_BYTES = 64 << 20;

  private static final byte[] NAME = "event:".getBytes(UTF_8);
  private static final byte[] DATA = "data:".getBytes(UTF_8);
  private static final byte[] NOTHING = {};

  interface Sink {
    void onEvent(String name, byte[] data) throws IOException;
  }

  private final Sink sink;
  private byte[] line = new byte[512];
  private int lineLength;
  private String name = "";
  private byte[] data = NOTHING;

  EventParser(Sink sink) {
    this.sink = sink;
  }

  void feed(ByteBuffer bytes) throws IOException {
    while (bytes.hasRemaining()) {
      byte next = bytes.get();
      if (next == '\n') {
        endLine();
      } else if (next != '\r') {
        append(next);
      }
    }
  }

  private void append(byte next) throws IOException {
    if (lineLength + data.length >= MAX_EVENT_BYTES) {
      throw new IOException("an event is longer than " + MAX_EVENT_BYTES + " bytes");
    }
    if (lineLength == line.length) {
      line = Arrays.copyOf(line, 2 * lineLength);
    }
    line[lineLength++] = next;
  }

  private void endLine() throws IOException {
    if (lineLength == 0) {
      if (data.length > 0) {
        sink.onEvent(name, data);
      }
      name = "";
      data = NOTHING;
    } else if (startsWith(NAME)) {
      name = new String(line, NAME.length, lineLength - NAME.length, UTF_8).strip();
    } else if (startsWith(DATA)) {
      // The data is JSON, which needs neither its lines kept apart nor its blanks trimmed.
      int start = data.length;
      data = Arrays.copyOf(data, start + lineLength - DATA.length);
      System.arraycopy(line, DATA.length, data, start, lineLength - DATA.length);
    }
    lineLength = 0;
  }

  private boolean startsWith(byte[] field) {
    return lineLength >= field.length
        && Arrays.equals(line, 0, field.length, field, 0, field.length);
  }
}
