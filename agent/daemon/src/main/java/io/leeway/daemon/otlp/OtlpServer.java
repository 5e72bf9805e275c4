package io.leeway.daemon.otlp;

import io.leeway.protocol.time.Clock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.impl.io.DefaultBHttpServerConnection;
import org.apache.hc.core5.http.impl.io.HttpService;
import org.apache.hc.core5.http.io.support.BasicHttpServerExpectationDecorator;
import org.apache.hc.core5.http.protocol.DefaultHttpProcessor;
import org.apache.hc.core5.http.protocol.HttpCoreContext;
import org.apache.hc.core5.http.protocol.ResponseConnControl;
import org.apache.hc.core5.http.protocol.ResponseContent;
import org.apache.hc.core5.io.Closer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves each connection on a thread of its own. The JDK's server would not say when a connection
 * closes, which is how the agent learns that a sender has ended.
 */
final class OtlpServer implements AutoCloseable {
  /** A connection must stay open from one push to the next. */
  static final Duration MAX_IDLE = Duration.ofMinutes(10);

  private static final Logger LOG = LoggerFactory.getLogger(OtlpServer.class);
  private static final Duration ACCEPT_RETRY = Duration.ofMillis(100);
  private static final Http1Config LIMITS =
      Http1Config.custom().setMaxLineLength(4 << 10).setMaxHeaderCount(32).build();

  private final OtlpReceiver receiver;
  private final OtlpHandler handler;
  private final ServerSocket listener = new ServerSocket();
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private final Thread acceptor;

  OtlpServer(InetSocketAddress listen, OtlpReceiver receiver) throws IOException {
    this.receiver = receiver;
    this.handler = new OtlpHandler(receiver);
    try {
      listener.bind(listen, OtlpReceiver.MAX_SENDERS);
    } catch (IOException e) {
      listener.close();
      throw new BindException("cannot listen for OTLP on " + listen + ": " + e.getMessage());
    }
    this.acceptor = start(this::accept, "otlp");
  }

  InetSocketAddress address() {
    return (InetSocketAddress) listener.getLocalSocketAddress();
  }

  /** The port is free only once the thread that waits on it has left. */
  @Override
  public void close() {
    try {
      listener.close();
      acceptor.join();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void accept() {
    while (!listener.isClosed()) {
      try {
        Socket socket = listener.accept();
        if (sockets.size() < OtlpReceiver.MAX_SENDERS) {
          sockets.add(socket);
          start(() -> serve(socket), "otlp sender");
        } else {
          receiver.onRequestLost(Refusal.TOO_MANY_SENDERS, Clock.SYSTEM.monotonicUs());
          socket.close();
        }
      } catch (IOException e) {
        LOG.debug("Cannot accept a connection", e);
        LockSupport.parkNanos(listener.isClosed() ? 0 : ACCEPT_RETRY.toNanos());
      }
    }
    sockets.forEach(Closer::closeQuietly);
  }

  private void serve(Socket socket) {
    Connection connection = new Connection();
    HttpService service =
        new HttpService(
            new DefaultHttpProcessor(new ResponseContent(), new ResponseConnControl()),
            new BasicHttpServerExpectationDecorator(
                (request, reply, context) ->
                    reply.submitResponse(handler.handle(request, connection, socket))));
    try (socket;
        DefaultBHttpServerConnection http = new DefaultBHttpServerConnection("http", LIMITS)) {
      socket.setSoTimeout((int) MAX_IDLE.toMillis());
      socket.setTcpNoDelay(true);
      http.bind(socket);
      while (http.isOpen()) {
        service.handleRequest(http, HttpCoreContext.create());
      }
    } catch (IOException | HttpException e) {
      LOG.debug("A sender's connection has ended", e);
    } finally {
      connection.onClose();
      sockets.remove(socket);
    }
  }

  private static Thread start(Runnable task, String name) {
    Thread thread = new Thread(task, name);
    thread.setDaemon(true);
    thread.start();
    return thread;
  }
}
