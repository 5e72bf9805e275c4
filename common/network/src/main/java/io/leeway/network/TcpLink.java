package io.leeway.network;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.leeway.link.Frame;
import io.leeway.link.Link;
import io.leeway.link.VersionReply;
import io.leeway.protocol.wire.MalformedMessageException;
import io.leeway.protocol.wire.MessageCodec;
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

  /** Several beats of the largest partials. A peer that is further behind is disconnected. */
  static final int MAX_UNSENT_BYTES = 16 << 20;

  /** How long a connection may stay open before its first frame, or after {@link #close}. */
  private static final long UNOWNED_TIMEOUT_MS = 10_000;

  private final TcpLinks links;
  private final List<byte[]> awaitingConnection = new ArrayList<>();
  private String peer;
  private @Nullable SocketChannel channel;
  private @Nullable LinkAuthorization authorization;
  private int version;
  private long unsentBytes;
  private boolean connected;
  private boolean knownToListener;
  private boolean closed;
  private boolean broken;

  private TcpLink(TcpLinks links, String peer, boolean knownToListener) {
    this.links = links;
    this.version = links.codec().versions().oldest();
    this.peer = peer;
    this.knownToListener = knownToListener;
  }

  static TcpLink dialled(TcpLinks links, String peer) {
    return new TcpLink(links, peer, true);
  }

  static TcpLink accepted(TcpLinks links) {
    TcpLink link = new TcpLink(links, "a caller", false);
    link.after(UNOWNED_TIMEOUT_MS, () -> link.abortUnless(link.knownToListener, "no frame"));
    return link;
  }

  @Override
  public void send(Frame frame) {
    if (closed || broken || frame.minVersion() > version) {
      return;
    }
    if (unsentBytes > MAX_UNSENT_BYTES) {
      LOG.warn("Breaking the link with {}, which has stopped reading", peer);
      abort("too much is unsent");
      return;
    }
    byte[] bytes = links.encode(frame, version);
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
      after(UNOWNED_TIMEOUT_MS, () -> abort("closed"));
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
      if (authorization == null) {
        authorization = LinkAuthorization.of(context.channel(), links.loops().malformedInput());
      }
      LinkAuthorization sender = authorization;
      links.runner().deliver(() -> receive(bytes, sender));
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    abort("the other end closed it");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof DecoderException malformed && !broken) {
      links.loops().malformedInput().note(peer, malformed);
    }
    abort(cause.toString());
  }

  @Override
  public String toString() {
    return peer;
  }

  boolean isBroken() {
    return broken;
  }

  /** The listener is told in a later task, since this may be inside one of its own calls. */
  void abort(String why) {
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
      MessageCodec.Received<Frame> received =
          links.codec().receive(bytes.nioBuffer(), sender.maxElements());
      Frame frame = sender.authorize(received.message());
      version = links.codec().versions().sharedWith(received.sendersNewest());
      links.traffic().received(TcpLinks.LENGTH_BYTES + bytes.readableBytes(), frame.reports());
      if (frame instanceof VersionReply) {
        return;
      }
      if (!knownToListener) {
        send(new VersionReply());
      }
      knownToListener = true;
      links.listener().onFrame(this, frame);
    } catch (MalformedMessageException e) {
      links.loops().malformedInput().note(peer, e);
      abort("it sent a malformed frame");
    }
  }

  private void write(SocketChannel to, byte[] bytes) {
    links.traffic().sent(bytes.length);
    to.writeAndFlush(Unpooled.wrappedBuffer(bytes))
        .addListener(
            written -> {
              unsentBytes -= bytes.length;
              // A link must not skip a frame, so a failed write ends it.
              abortUnless(written.isSuccess(), "a write failed");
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

  private void abortUnless(boolean fine, String why) {
    if (!fine) {
      abort(why);
    }
  }

  private void after(long delayMs, Runnable task) {
    links.runner().loop().schedule(task, delayMs, MILLISECONDS);
  }
}
