package io.leeway.simulation.replay;

import io.leeway.link.Frame;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.SourceHost;
import io.leeway.simulation.world.Wiretap;
import io.leeway.workload.record.TrafficRow;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** Counts messages as a record does, and also by their kind. */
final class Traffic implements Wiretap {
  /** A longer message counts once for each so many bytes begun. */
  private static final int BYTES_PER_MESSAGE = 1_400;

  /** Reports that arrived, less those that were delivered. */
  private static final String REDUNDANT = "copies and parity";

  private final Map<Class<?>, long[]> sentByKind = new HashMap<>();
  private final Map<String, Long> reportsByKind = new TreeMap<>();
  private long sourceMessages;
  private long sourceBytes;
  private long coordinatorMessages;
  private long carriedReports;
  private long coordinatorBytes;
  private long allMessages;

  @Override
  public void onTransmitted(Host from, Host to, MessageCodec.Message message, int bytes) {
    int count = messagesIn(bytes);
    allMessages += count;
    if (from instanceof SourceHost) {
      sourceMessages += count;
      sourceBytes += bytes;
    }
    sentByKind.computeIfAbsent(message.getClass(), kind -> new long[1])[0] += count;
  }

  @Override
  public void onArrived(Host from, Host to, MessageCodec.Message message, int bytes) {
    if (!(to instanceof CoordinatorHost && message instanceof Frame frame)) {
      return;
    }
    coordinatorMessages += messagesIn(bytes);
    coordinatorBytes += bytes;
    carriedReports += frame.reports();
    addReports("messages of " + frame.getClass().getSimpleName(), messagesIn(bytes));
    addReports(REDUNDANT, frame.reports());
  }

  @Override
  public void onReceived(Host from, Host to, MessageCodec.Message message) {
    if (!(to instanceof CoordinatorHost && message instanceof Frame frame)) {
      return;
    }
    addReports(REDUNDANT, -frame.reports());
    if (frame.reports() > 0) {
      addReports(frame.getClass().getSimpleName().toLowerCase(Locale.ROOT), frame.reports());
    }
  }

  TrafficRow totals(long atUs) {
    return new TrafficRow(
        atUs,
        sourceMessages,
        coordinatorMessages,
        coordinatorMessages + carriedReports,
        coordinatorBytes,
        allMessages,
        sourceBytes);
  }

  /** The totals run on, since a record has them from the start. */
  void restartBreakdown() {
    sentByKind.clear();
    reportsByKind.clear();
  }

  /** What all_messages is made of, in percent of so many messages. */
  Map<String, Double> messagesPercent(double streamed) {
    Map<String, Double> shares = new TreeMap<>();
    sentByKind.forEach((kind, sent) -> shares.put(kind.getSimpleName(), 100 * sent[0] / streamed));
    return shares;
  }

  /** What coordinator_reports is made of, likewise. */
  Map<String, Double> reportsPercent(double streamed) {
    Map<String, Double> shares = new TreeMap<>();
    reportsByKind.forEach((kind, count) -> shares.put(kind, 100 * count / streamed));
    return shares;
  }

  private void addReports(String kind, long count) {
    reportsByKind.merge(kind, count, Long::sum);
  }

  private static int messagesIn(int bytes) {
    return (bytes + BYTES_PER_MESSAGE - 1) / BYTES_PER_MESSAGE;
  }
}
