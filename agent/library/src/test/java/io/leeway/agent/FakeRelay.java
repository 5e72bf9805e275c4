package io.leeway.agent;

import static java.util.Objects.requireNonNull;

import io.leeway.agent.series.SeriesProbe;
import io.leeway.protocol.datagram.Datagram;
import io.leeway.protocol.datagram.ExpressionOrder;
import io.leeway.protocol.datagram.Hello;
import io.leeway.protocol.datagram.Order;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.datagram.ReportRequest;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.join.JoinServer;
import io.leeway.protocol.keyed.Decoded;
import io.leeway.protocol.keyed.EncodedExpression;
import io.leeway.protocol.keyed.ExpressionReading;
import io.leeway.protocol.keyed.ReadingsDecoder;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.Echo;
import io.leeway.protocol.time.TimeInterval;
import io.leeway.protocol.time.Timetable;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Predicate;

/** Enrols one agent, and shows a test what it reports. */
public final class FakeRelay implements AutoCloseable {
  private static final int PATIENCE_MS = 15_000;

  private final DatagramSocket socket = new DatagramSocket(new InetSocketAddress("127.0.0.1", 0));
  private final DatagramPacket packet = new DatagramPacket(new byte[2_000], 2_000);
  private long incarnation;
  private ReadingsDecoder decoder = new ReadingsDecoder();
  private ReadingsDecoder.Readings readings = ReadingsDecoder.Readings.NONE;

  public FakeRelay() throws IOException {
    socket.setSoTimeout(PATIENCE_MS);
  }

  public InetSocketAddress address() {
    return (InetSocketAddress) socket.getLocalSocketAddress();
  }

  /** Asks for reports, ten a second, until one is as wanted. */
  public Report await(Predicate<Report> wanted) throws IOException {
    long deadlineUs = Clock.SYSTEM.monotonicUs() + PATIENCE_MS * 1_000L;
    while (Clock.SYSTEM.monotonicUs() < deadlineUs) {
      socket.receive(packet);
      if (JoinServer.isRequest(ByteBuffer.wrap(packet.getData()))) {
        continue;
      }
      Datagram datagram =
          Datagram.WIRE.decode(ByteBuffer.wrap(packet.getData(), 0, packet.getLength()));
      if (datagram instanceof Hello hello) {
        order(hello.source(), hello.incarnation(), hello.sentAtUs(), true);
        if (hello.incarnation() != incarnation) {
          incarnation = hello.incarnation();
          decoder = new ReadingsDecoder();
        }
      }
      reply(new ReportRequest(datagram.source(), Clock.SYSTEM.wallUs() + 100_000, false));
      if (datagram instanceof Report report) {
        readings =
            report.expressions() == null
                ? ReadingsDecoder.Readings.NONE
                : requireNonNull(decoder.accept(report.expressions()));
      }
      if (datagram instanceof Report report && wanted.test(report)) {
        return report;
      }
    }
    throw new AssertionError("no report was as wanted");
  }

  /** Orders the expression, and asks for reports until its reading is as the text says. */
  public void awaitReading(ServerExpression expression, String expected) throws IOException {
    order(expression);
    await(report -> expected.equals(readingOf(EncodedExpression.of(expression))));
  }

  public void order(ServerExpression expression) throws IOException {
    EncodedExpression encoded = EncodedExpression.of(expression);
    // A report that is already waiting may be of a run that has ended, which takes no order.
    long nowUs = Clock.SYSTEM.monotonicUs();
    Report first = await(report -> report.sentAtUs() > nowUs);
    reply(
        new ExpressionOrder(
            first.source(),
            first.incarnation(),
            List.of(),
            List.of(new ExpressionOrder.Addition(encoded, 0))));
  }

  /** Returns an expression's reading in the first report that is sent from now on. */
  public String nextReading(ServerExpression expression) throws IOException {
    long nowUs = Clock.SYSTEM.monotonicUs();
    await(report -> report.sentAtUs() > nowUs);
    return readingOf(EncodedExpression.of(expression));
  }

  public void confirmRetirement(Report leaving) throws IOException {
    order(leaving.source(), leaving.incarnation(), leaving.sentAtUs(), false);
  }

  @Override
  public void close() {
    socket.close();
  }

  private String readingOf(EncodedExpression expression) {
    ExpressionReading reading = Decoded.of(readings).get(expression.id());
    return reading == null ? "not ordered" : SeriesProbe.text(reading);
  }

  private void order(String source, long incarnation, long askedAtUs, boolean enrolled)
      throws IOException {
    long nowUs = Clock.SYSTEM.wallUs();
    Echo echo = new Echo(askedAtUs, 0, new TimeInterval(nowUs, nowUs));
    reply(new Order(source, incarnation, echo, Timetable.DEFAULT, 0, enrolled, 0, List.of()));
  }

  private void reply(Datagram datagram) throws IOException {
    byte[] bytes = Datagram.WIRE.encode(datagram);
    socket.send(new DatagramPacket(bytes, bytes.length, packet.getSocketAddress()));
  }
}
