package io.leeway.daemon.input;

import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URL;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * A page of text over HTTP. The JDK's older client serves, since it needs no threads of its own.
 */
final class HttpPage {
  /** The text format comes first, for the reason that {@link FormatChoice} gives. */
  static final String CLASSIC_NAMES = "text/plain;version=0.0.4,text/plain;q=0.5,*/*;q=0.1";

  static final String UTF8_NAMES =
      "text/plain;version=1.0.0;escaping=allow-utf-8,"
          + "text/plain;version=0.0.4;escaping=allow-utf-8;q=0.5,*/*;q=0.1";

  private static final String OPEN_METRICS = "application/openmetrics-text";
  private static final Set<Integer> REDIRECTS = Set.of(301, 302, 303, 307, 308);
  private static final int MAX_REDIRECTS = 10;

  /** The type of a host's name among the alternative names of a certificate. */
  private static final int DNS_NAME = 2;

  private final Endpoint endpoint;
  private final String timeoutSeconds;
  private final byte[] buffer = new byte[16 << 10];

  /** The JDK reuses a connection only for the same factory. A failure has it made again. */
  private @Nullable SSLSocketFactory tls;

  private String accept;
  private boolean isOpenMetrics;

  /** Makes a page that is asked for with a certain {@code Accept} header. */
  HttpPage(Endpoint endpoint, String accept) {
    this.endpoint = endpoint;
    this.accept = accept;
    this.timeoutSeconds =
        BigDecimal.valueOf(endpoint.timeout().toMillis(), 3).stripTrailingZeros().toPlainString();
  }

  void askWith(String acceptHeader) {
    accept = acceptHeader;
  }

  /** Returns whether the last reply said that it was in OpenMetrics. */
  boolean isOpenMetrics() {
    return isOpenMetrics;
  }

  /** Passes on each line as it comes. They are the whole page only if this returns normally. */
  void fetch(Consumer<String> lines) throws IOException {
    fetch(lines, LineSplitter.Shortcut.NONE);
  }

  void fetch(Consumer<String> lines, LineSplitter.Shortcut shortcut) throws IOException {
    long deadlineNs = System.nanoTime() + endpoint.timeout().toNanos();
    try {
      URL url = endpoint.url().toURL();
      for (int redirects = 0; url != null; redirects++) {
        if (redirects > MAX_REDIRECTS) {
          throw new IOException("it redirects over " + MAX_REDIRECTS + " times");
        }
        url = fetch(url, deadlineNs, lines, shortcut);
      }
    } catch (IOException | IllegalArgumentException e) {
      tls = null;
      throw new IOException("cannot read " + endpoint.publicUrl() + ": " + e.getMessage(), e);
    }
  }

  /** Returns where the page has moved to, or null once it has been read. */
  private @Nullable URL fetch(
      URL url, long deadlineNs, Consumer<String> lines, LineSplitter.Shortcut shortcut)
      throws IOException {
    HttpURLConnection connection = open(url, deadlineNs);
    try {
      int status = connection.getResponseCode();
      String location = connection.getHeaderField("Location");
      if (REDIRECTS.contains(status) && location != null) {
        connection.getInputStream().close();
        return new URL(url, location);
      } else if (status != HttpURLConnection.HTTP_OK) {
        throw new IOException("status " + status);
      }
      AtomicBoolean hasEnded = new AtomicBoolean();
      readBody(
          connection,
          deadlineNs,
          lines.andThen(line -> hasEnded.set(line.strip().equals("# EOF"))),
          shortcut);
      isOpenMetrics = String.valueOf(connection.getContentType()).startsWith(OPEN_METRICS);
      if (isOpenMetrics && !hasEnded.get()) {
        throw new IOException("it was cut short");
      }
      return null;
    } catch (IOException | IllegalArgumentException e) {
      connection.disconnect();
      throw e;
    }
  }

  private HttpURLConnection open(URL url, long deadlineNs) throws IOException {
    if (!Set.of("http", "https").contains(url.getProtocol())) {
      throw new IOException("it redirects to something other than HTTP");
    }
    HttpURLConnection connection = (HttpURLConnection) url.openConnection(Proxy.NO_PROXY);
    connection.setConnectTimeout(millisUntil(deadlineNs));
    connection.setReadTimeout(millisUntil(deadlineNs));
    connection.setInstanceFollowRedirects(false);
    connection.setRequestProperty("Accept", accept);
    connection.setRequestProperty("User-Agent", "leeway-agent");
    connection.setRequestProperty("X-Prometheus-Scrape-Timeout-Seconds", timeoutSeconds);
    Endpoint.Login login = endpoint.login();
    if (login != null && mayBeToldTheSecret(url)) {
      connection.setRequestProperty("Authorization", login.authorization());
    }
    if (connection instanceof HttpsURLConnection secure) {
      setTrust(secure);
    }
    return connection;
  }

  private void setTrust(HttpsURLConnection connection) throws IOException {
    Endpoint.Authorities authorities = endpoint.authorities();
    if (authorities != null) {
      tls = tls == null ? authorities.sockets() : tls;
      connection.setSSLSocketFactory(tls);
    }
    if (connection.getURL().getHost().contains("_")) {
      connection.setHostnameVerifier(HttpPage::certifiesExactly);
    }
  }

  /** The JDK checks a certificate's chain, but matches no name that has an underscore. */
  private static boolean certifiesExactly(String host, SSLSession session) {
    try {
      Collection<List<?>> names =
          ((X509Certificate) session.getPeerCertificates()[0]).getSubjectAlternativeNames();
      return names != null && names.contains(List.of(DNS_NAME, host));
    } catch (SSLPeerUnverifiedException | CertificateParsingException e) {
      return false;
    }
  }

  /** A secret follows a redirect only to the same server, or to its host over HTTPS. */
  private boolean mayBeToldTheSecret(URL url) throws IOException {
    URL own = endpoint.url().toURL();
    return url.getHost().equalsIgnoreCase(own.getHost())
        && (url.getProtocol().equals("https")
            || (own.getProtocol().equals("http") && portOf(url) == portOf(own)));
  }

  private static int portOf(URL url) {
    return url.getPort() < 0 ? url.getDefaultPort() : url.getPort();
  }

  private void readBody(
      HttpURLConnection connection,
      long deadlineNs,
      Consumer<String> lines,
      LineSplitter.Shortcut shortcut)
      throws IOException {
    LineSplitter splitter = new LineSplitter();
    boolean withinLine = false;
    boolean isZipped = "gzip".equalsIgnoreCase(connection.getContentEncoding());
    SentBody sent = new SentBody(connection.getInputStream());
    long statedBytes = connection.getContentLengthLong();
    try (sent;
        InputStream body = isZipped ? new GZIPInputStream(sent, buffer.length) : sent) {
      for (int count = body.read(buffer); count >= 0; count = body.read(buffer)) {
        millisUntil(deadlineNs);
        splitter.feed(buffer, count, lines, shortcut);
        withinLine = count > 0 ? buffer[count - 1] != '\n' : withinLine;
      }
      sent.requireEnd(statedBytes);
    }
    // With neither a length nor chunks, only an unfinished line shows that the server died. A
    // gzipped page ends in its own checksum.
    boolean framed = statedBytes >= 0 || connection.getHeaderField("Transfer-Encoding") != null;
    if (!isZipped && withinLine && !framed) {
      throw new IOException("it was cut short");
    }
    splitter.finish(lines);
  }

  /** Returns the time that is left, or throws if none is. */
  private int millisUntil(long deadlineNs) throws IOException {
    long leftMs = TimeUnit.NANOSECONDS.toMillis(deadlineNs - System.nanoTime());
    if (leftMs <= 0) {
      throw new IOException("it takes longer than its timeout of " + timeoutSeconds + " s");
    }
    return (int) leftMs;
  }
}
