package io.leeway.daemon.input;

import io.leeway.agent.Rate;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;

/** The share of responses that failed, from a log in the combined or the common format. */
final class AccessLog implements AutoCloseable {
  private final Path path;
  private final LogTail tail;
  private final String ownRequest;
  private final Rate failureRate;
  private final Rate responseRate;
  private final Rate recentResponseRate;
  private final Rate unreadableRate;
  private final Rate gapRate;
  private final Rate stallRate;
  private long gapsWhileEmpty;
  private long stalls;
  private double endedAtLastLine = Double.NaN;
  private long unreadable;
  private long failures;
  private long responses;
  private double endedAtLastRead;

  /** Requests for the status page are the agent's own, and are not counted. */
  AccessLog(Path path, URI statusUrl, Sampling sampling) {
    this.path = path;
    this.tail = new LogTail(path);
    this.ownRequest = "\"GET " + requestTarget(statusUrl) + " ";
    this.unreadableRate = sampling.newRate();
    this.gapRate = sampling.newRate();
    this.stallRate = sampling.newRate();
    this.failureRate = sampling.newRate();
    this.responseRate = sampling.newRate();
    this.recentResponseRate = sampling.newRecentRate();
  }

  /**
   * The percentage of responses in the window whose status was 5xx, or NaN if it is not yet known.
   *
   * @param serving whether requests came lately; if so, a log with no new lines is taken to be
   *     broken
   * @param ended nginx's own count of the clients' requests that have ended
   */
  double errorPercent(long nowUs, boolean serving, double ended) throws IOException {
    readLines(nowUs, ended);
    double failed = failureRate.update(nowUs, failures);
    double all = responseRate.update(nowUs, responses);
    boolean lacksSome = unreadableRate.update(nowUs, unreadable) > 0;
    boolean hasStopped = recentResponseRate.update(nowUs, responses) == 0 && serving;
    stalls += hasStopped && ended != endedAtLastLine ? 1 : 0;
    lacksSome |= stallRate.update(nowUs, stalls) > 0;
    if (gapRate.update(nowUs, (double) (tail.gaps() + gapsWhileEmpty)) > 0) {
      throw new IOException(
          path
              + " was rotated, truncated or empty, so some requests of this window may be missing");
    } else if (hasStopped || lacksSome) {
      throw new IOException(
          "some requests are not showing in "
              + path
              + ": check that it is unbuffered and in the combined format");
    }
    return all == 0 ? 0 : 100 * (failed / all);
  }

  @Override
  public void close() {
    tail.close();
  }

  /** The status follows the first quoted field. A client cannot forge it: nginx escapes quotes. */
  void count(String line) {
    int opening = line.indexOf('"');
    int status = line.indexOf('"', opening + 1) + 2;
    if (opening < 0 || !isStatusAt(line, status)) {
      unreadable++;
    } else if (!line.startsWith(ownRequest, opening)) {
      responses++;
      failures += line.charAt(status) == '5' ? 1 : 0;
    }
  }

  /** Only nginx's count can show that a log which is still empty has lost nothing. */
  private void readLines(long nowUs, double ended) throws IOException {
    long before = responses;
    tail.read(nowUs, this::count);
    endedAtLastLine =
        responses > before || tail.isEmpty() || Double.isNaN(endedAtLastLine)
            ? ended
            : endedAtLastLine;
    if (tail.isEmpty() && ended != endedAtLastRead) {
      gapsWhileEmpty++;
    }
    endedAtLastRead = ended;
  }

  private static String requestTarget(URI url) {
    String path = url.getRawPath().isEmpty() ? "/" : url.getRawPath();
    return url.getRawQuery() == null ? path : path + "?" + url.getRawQuery();
  }

  private static boolean isStatusAt(String line, int at) {
    return line.startsWith("\" ", at - 2)
        && line.startsWith(" ", at + 3)
        && Character.isDigit(line.charAt(at))
        && Character.isDigit(line.charAt(at + 1))
        && Character.isDigit(line.charAt(at + 2));
  }
}
