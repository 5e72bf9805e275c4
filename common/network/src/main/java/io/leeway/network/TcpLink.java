package io.leeway.network;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.leeway.link.Frame;
import io.leeway.link.Link;
import io.leeway.protocol.wire.MalformedMessageException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.DecoderException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One end of one connection. It belongs to its machine's loop. */
final class TcpLink extends SimpleChannelInboundHandler<ByteBuf> implements Link {
  private static final Logger LOG = LoggerFactory.getLogger(TcpLink.class);

  /** Several beats of the largest partials. A peer that is further behind must start afresh. */
  static final int MAX_UNSENT_BYTES = 16 << 20;

  /** How long a connection is kept that its machine does not know of: not yet, or no longer. */
  private static final long UNOWNED_TIMEOUT_MS = 10_000;

  private final TcpLinks links;
  private final List<byte[]> awaitingConnection = new ArrayList<>();
  private String peer;
  private @Nullable SocketChannel channel;
  private @Nullable LinkAuthorization entitlement;
  private long unsentBytes;
  private boolean connected;
  private boolean knownToListener;
  private boolean closed;
  private boolean broken;

  private TcpLink(TcpLinks links, String peer, boolean knownToListener) {
    this.links = links;
    this.peer = peer;
    this.knownToListener = knownToListener;
  }

  static TcpLink dialled(TcpLinks links, String peer) {
    return new TcpLink(links, peer, true);
  }

  static TcpLink accepted(TcpLinks links) {
    TcpLink link = new TcpLink(links, "a caller", false);
    link.after(UNOWNED_TIMEOUT_MS, () -> link.breakOffUnless(link.knownToListener, "no frame"));
    return link;
  }

  @Override
  public void send(Frame frame) {
    if (closed || broken) {
      return;
    }
    if (unsentBytes > MAX_UNSENT_BYTES) {
      LOG.warn("Breaking the link with {}, which has stopped reading", peer);
      breakOff("too much is unsent");
      return;
    }
    byte[] bytes = links.encode(frame);
    unsentBytes += bytes.length;
    if (connected && channel != null) {
      write(channel, bytes);
    } else {
      awaitingConnection.add(bytes);
    }
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      maybeFinish();
      after(UNOWNED_TIMEOUT_MS, () -> breakOff("closed"));
    }
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    channel = (SocketChannel) context.channel();
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    SocketChannel active = (SocketChannel) context.channel();
    peer = Addresses.format(active.remoteAddress());
    connected = true;
    awaitingConnection.forEach(bytes -> write(active, bytes));
    awaitingConnection.clear();
    maybeFinish();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
    if (!closed && !broken) {
      if (entitlement == null) {
        entitlement = LinkAuthorization.of(context.channel(), links.loops().malformedInput());
      }
      LinkAuthorization sender = entitlement;
      links.runner().deliver(() -> receive(bytes, sender));
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    breakOff("the other end closed it");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof DecoderException malformed && !broken) {
      links.loops().malformedInput().note(peer, malformed);
    }
    breakOff(cause.toString());
  }

  @Override
  public String toString() {
    return peer;
  }

  boolean isBroken() {
    return broken;
  }

  /** The listener is told in a later task, since this may be inside one of its own calls. */
  void breakOff(String why) {
    if (broken) {
      return;
    }
    LOG.debug("The link with {} has ended: {}", peer, why);
    if (!connected && !closed) {
      links.loops().noteFailedDial(peer, why);
    }
    broken = true;
    awaitingConnection.clear();
    if (channel != null) {
      channel.close();
    }
    links.runner().execute(this::maybeTellListener);
  }

  private void maybeTellListener() {
    if (knownToListener && !closed) {
      links.listener().onClosed(this);
    }
  }

  private void receive(ByteBuf bytes, LinkAuthorization sender) {
    try {
      Frame frame = sender.read(bytes.nioBuffer(), links.codec());
      links.tally().received(TcpLinks.LENGTH_BYTES + bytes.readableBytes(), frame.reports());
      knownToListener = true;
      links.listener().onFrame(this, frame);
    } catch (MalformedMessageException e) {
      links.loops().malformedInput().note(peer, e);
      breakOff("it sent a malformed frame");
    }
  }

  private void write(SocketChannel to, byte[] bytes) {
    links.tally().sent(bytes.length);
    to.writeAndFlush(Unpooled.wrappedBuffer(bytes))
        .addListener(
            written -> {
              unsentBytes -= bytes.length;
              // Whatever the reason, no later frame may arrive in this one's place.
              breakOffUnless(written.isSuccess(), "a write failed");
              maybeFinish();
            });
  }

  /**
   * Closes only the sending half, and leaves the rest to the peer. Closing with input unread would
   * reset the connection, and the peer might never read the last frames.
   */
  private void maybeFinish() {
    if (closed && connected && !broken && unsentBytes == 0 && channel != null) {
      channel.shutdownOutput();
    }
  }

  private void breakOffUnless(boolean fine, String why) {
    if (!fine) {
      breakOff(why);
    }
  }

  private void after(long delayMs, Runnable task) {
    links.runner().loop().schedule(task, delayMs, MILLISECONDS);
  }
}
