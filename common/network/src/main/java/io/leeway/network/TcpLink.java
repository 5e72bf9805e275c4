package io.leeway.network;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.leeway.link.Frame;
import io.leeway.link.Link;
import io.leeway.link.NewCertificate;
import io.leeway.link.transport.DatagramCipher;
import io.leeway.link.transport.LinkAccepted;
import io.leeway.link.transport.LinkEndpoint;
import io.leeway.link.transport.LinkEndpoint.Role;
import io.leeway.link.transport.LinkSockets;
import io.leeway.model.membership.Pins;
import io.leeway.protocol.time.Clock;
import io.netty.channel.ChannelHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.DecoderException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One end of a link: a {@link LinkEndpoint} joined to a TCP connection and to the machine's UDP
 * socket. It belongs to its machine's loop.
 */
final class TcpLink implements Link, TcpConnection.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(TcpLink.class);

  /** Several beats of the largest partials. A peer that stays further behind is disconnected. */
  static final int MAX_UNSENT_BYTES = 16 << 20;

  /** A burst, such as a greeting, may leave this much unsent for this long. */
  private static final int MAX_BURST_BYTES = 64 << 20;

  private static final long LONGEST_BURST_US = 3_000_000;

  /** How long a connection may stay open before its first frame, or after {@link #close}. */
  private static final long UNOWNED_TIMEOUT_US = 10_000_000;

  private final TcpLinks links;
  private final Role role;
  private final TcpConnection connection = new TcpConnection(this);
  private final LinkEndpoint endpoint;
  private final String peer;
  private final Runnable onNewCredentials;

  // Known once the first message has arrived, and so after any TLS handshake.
  private @Nullable LinkAuthorization authorization;
  private @Nullable InetSocketAddress peerAddress;
  private @Nullable CertificateWatch certificates;

  private @Nullable DatagramRoute datagrams;
  private boolean knownToListener;
  private boolean isInBurst;
  private boolean isReviewDue;
  private boolean closed;
  private boolean broken;

  private TcpLink(TcpLinks links, Role role, String peer) {
    this.links = links;
    this.role = role;
    this.peer = peer;
    this.onNewCredentials = () -> links.runner().execute(this::reviewCertificatesLater);
    this.knownToListener = role == Role.DIALLING;
    this.endpoint = new LinkEndpoint(role, links.encoder(), Clock.SYSTEM, new Sockets());
  }

  static TcpLink dialled(TcpLinks links, String peer) {
    return new TcpLink(links, Role.DIALLING, peer);
  }

  static TcpLink accepted(TcpLinks links, String peer) {
    TcpLink link = new TcpLink(links, Role.ACCEPTING, peer);
    link.after(UNOWNED_TIMEOUT_US, link::abortIfUnused);
    return link;
  }

  ChannelHandler handler() {
    return connection;
  }

  void onConnected(long handshakeUs) {
    endpoint.onConnected(handshakeUs);
  }

  boolean isBroken() {
    return broken;
  }

  @Override
  public void send(Frame frame) {
    if (closed || broken) {
      return;
    }
    if (connection.unsentBytes() > MAX_BURST_BYTES) {
      breakForBacklog();
      return;
    }
    endpoint.send(frame);
    if (connection.unsentBytes() > MAX_UNSENT_BYTES && !isInBurst) {
      isInBurst = true;
      after(LONGEST_BURST_US, this::endBurst);
    }
  }

  @Override
  public void close() {
    if (!closed && !broken) {
      endpoint.flush();
      connection.finish();
      after(UNOWNED_TIMEOUT_US, () -> onEnded("closed"));
    }
    closed = true;
  }

  @Override
  public boolean isAccepted() {
    return endpoint.isAccepted();
  }

  @Override
  public void resume(long spentUs, Runnable handling) {
    handle(() -> requireNonNull(authorization).runCharged(spentUs, handling));
  }

  @Override
  public @Nullable Pins pins() {
    return authorization == null ? null : authorization.pins();
  }

  @Override
  public long stampArrivedAtUs() {
    return links.datagrams().arrivedAtUs();
  }

  @Override
  public void onMessage(SocketChannel channel, ByteBuffer bytes) {
    if (authorization == null) {
      links.newcomers().forget(channel);
      authorization = LinkAuthorization.of(channel, links);
      peerAddress = channel.remoteAddress();
      LinkTls tls = links.tls();
      if (tls != null && !broken) {
        certificates = tls.watch(channel);
        certificates.credentials().addListener(onNewCredentials);
        if (!certificates.isPeerTrusted()) {
          onEnded("its certificate is no longer trusted");
          return;
        }
        reviewCertificatesLater();
      }
    }
    // A digest on the stream must not overtake the stamp that was sent before it.
    links.runner().deliver(links.datagrams()::drain);
    links.runner().deliver(() -> receive(() -> endpoint.onStream(bytes)));
  }

  @Override
  public void onError(Throwable cause) {
    if (cause instanceof DecoderException malformed && !broken) {
      links.loops().malformedInput().note(peer, malformed);
    }
    onEnded(cause.toString());
  }

  /** The listener is told in a later task, since this may be inside one of its own calls. */
  @Override
  public void onEnded(String why) {
    if (broken) {
      return;
    }
    LOG.debug("The link with {} has ended: {}", peer, why);
    if (!connection.isConnected() && !closed) {
      links.loops().noteFailedDial(peer, why);
    }
    broken = true;
    connection.abort();
    endpoint.discardHeld();
    if (authorization != null) {
      authorization.chargeHeld(0);
    }
    if (certificates != null) {
      certificates.credentials().removeListener(onNewCredentials);
    }
    if (datagrams != null) {
      datagrams.close();
    }
    links.runner().execute(this::maybeTellListener);
  }

  @Override
  public String toString() {
    return peer;
  }

  /** A link is reviewed when it opens, and when either end's certificates have changed. */
  private void reviewCertificatesLater() {
    if (!isReviewDue) {
      isReviewDue = true;
      after(CertificateWatch.REVIEW_US, () -> handle(this::reviewCertificates));
    }
  }

  private void reviewCertificates() {
    isReviewDue = false;
    CertificateWatch watch = requireNonNull(certificates);
    if (!watch.reviewPeer()) {
      LOG.warn("Breaking the link with {}, whose certificate is no longer trusted", peer);
      onEnded("its certificate is no longer trusted");
      return;
    }
    requireNonNull(authorization).update(watch.peer());
    if (knownToListener) {
      watch.takeNews().ifPresent(this::send);
    }
    if (!knownToListener || !watch.isPeerTrusted()) {
      reviewCertificatesLater();
    }
  }

  private void endBurst() {
    isInBurst = false;
    if (connection.unsentBytes() > MAX_UNSENT_BYTES && !broken) {
      breakForBacklog();
    }
  }

  private void breakForBacklog() {
    LOG.warn("Breaking the link with {}, which has stopped reading", peer);
    onEnded("too much is unsent");
  }

  private void abortIfUnused() {
    if (!knownToListener) {
      onEnded("no frame");
    }
  }

  private void maybeTellListener() {
    if (knownToListener && !closed) {
      links.listener().onClosed(this);
    }
  }

  private void onDatagram(DatagramCipher.Opened datagram) {
    receive(() -> endpoint.onDatagram(datagram.packetNumber(), datagram.body()));
  }

  private void receive(Runnable arrival) {
    handle(
        () -> {
          LinkAuthorization sender = requireNonNull(authorization);
          sender.runCharged(0, arrival);
          sender.chargeHeld(endpoint.heldBytes());
        });
  }

  private void handle(Runnable event) {
    try {
      if (!closed && !broken) {
        event.run();
      }
    } catch (RuntimeException e) {
      links.loops().malformedInput().note(peer, e);
      onEnded("it sent a malformed frame");
    }
  }

  private void after(long delayUs, Runnable task) {
    links.runner().loop().schedule(task, delayUs, MICROSECONDS);
  }

  private final class Sockets implements LinkSockets {
    @Override
    public void writeToStream(Frame frame, byte[] bytes) {
      links.traffic().sent(TcpLinks.LENGTH_BYTES + bytes.length);
      connection.write(bytes);
    }

    @Override
    public void sendDatagram(long packetNumber, Frame frame, byte[] bytes) {
      links.traffic().sent(DatagramCipher.OVERHEAD_BYTES + bytes.length);
      requireNonNull(datagrams).send(packetNumber, bytes);
    }

    @Override
    public Frame decode(ByteBuffer bytes) {
      return requireNonNull(authorization).decode(bytes);
    }

    @Override
    public void onStreamArrival(Frame frame, int bytes) {
      links.traffic().received(TcpLinks.LENGTH_BYTES + bytes, frame.reports());
    }

    @Override
    public void onDatagramArrival(Frame frame, int bytes) {
      links.traffic().received(DatagramCipher.OVERHEAD_BYTES + bytes, frame.reports());
      requireNonNull(authorization).chargeDatagram(bytes);
    }

    @Override
    public void deliver(Frame frame) {
      if (closed || broken) {
        return;
      }
      if (frame instanceof NewCertificate offer && certificates != null) {
        certificates.onOffer(offer);
        reviewCertificatesLater();
        return;
      }
      requireNonNull(authorization).authorize(frame);
      if (!knownToListener) {
        knownToListener = true;
        endpoint.accept(links.datagrams().newOffer());
      }
      links.listener().onFrame(TcpLink.this, frame);
    }

    @Override
    public void openDatagrams(LinkAccepted accepted) {
      datagrams =
          new DatagramRoute(
              links.datagrams(),
              accepted,
              role,
              requireNonNull(peerAddress),
              TcpLink.this::onDatagram);
    }

    /** Waits a turn after the timer, so that acknowledgements in the socket are read first. */
    @Override
    public void setTimer(long dueUs) {
      Runnable timer = () -> links.runner().deliver(() -> handle(() -> endpoint.onTimer(dueUs)));
      after(dueUs - Clock.SYSTEM.monotonicUs() + 1, () -> after(0, timer));
    }
  }
}
