package io.leeway.daemon.input;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * A page of text over HTTP. The JDK's older client serves, since it needs no threads of its own.
 */
final class Page {
  private static final String OPEN_METRICS = "application/openmetrics-text";

  private final URI url;
  private final Duration timeout;
  private final byte[] buffer = new byte[16 << 10];

  Page(URI url, Duration timeout) {
    this.url = url;
    this.timeout = timeout;
  }

  /** Passes on each line as it comes. They are the whole page only if this returns normally. */
  void fetch(Consumer<String> lines) throws IOException {
    long startNs = System.nanoTime();
    HttpURLConnection connection = (HttpURLConnection) url.toURL().openConnection(Proxy.NO_PROXY);
    connection.setConnectTimeout((int) timeout.toMillis());
    connection.setReadTimeout((int) timeout.toMillis());
    connection.setInstanceFollowRedirects(false);
    connection.setRequestProperty("Accept", "text/plain");
    connection.setRequestProperty("User-Agent", "leeway-agent");
    try {
      if (connection.getResponseCode() != HttpURLConnection.HTTP_OK) {
        throw new IOException("status " + connection.getResponseCode());
      }
      AtomicBoolean hasEnded = new AtomicBoolean();
      readBody(
          connection, startNs, lines.andThen(line -> hasEnded.set(line.strip().equals("# EOF"))));
      if (String.valueOf(connection.getContentType()).startsWith(OPEN_METRICS) && !hasEnded.get()) {
        throw new IOException("it was cut short");
      }
    } catch (IOException | IllegalArgumentException e) {
      connection.disconnect();
      throw new IOException("cannot read " + url + ": " + e.getMessage(), e);
    }
  }

  private void readBody(HttpURLConnection connection, long startNs, Consumer<String> lines)
      throws IOException {
    LineSplitter splitter = new LineSplitter();
    long totalBytes = 0;
    boolean withinLine = false;
    try (InputStream body = connection.getInputStream()) {
      for (int count = body.read(buffer); count >= 0; count = body.read(buffer)) {
        if (System.nanoTime() - startNs > timeout.toNanos()) {
          throw new IOException("it takes longer than the interval");
        }
        splitter.feed(buffer, count, lines);
        totalBytes += count;
        withinLine = count > 0 ? buffer[count - 1] != '\n' : withinLine;
      }
    }
    // With neither a length nor chunks, only an unfinished line shows that the server died.
    long statedBytes = connection.getContentLengthLong();
    boolean framed = statedBytes >= 0 || connection.getHeaderField("Transfer-Encoding") != null;
    if (totalBytes < statedBytes || (withinLine && !framed)) {
      throw new IOException("it was cut short");
    }
    splitter.finish(lines);
  }
}
