package io.leeway.network;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.SocketChannel;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A link's stream of messages, each after its length. It is the last handler of its channel. */
final class TcpConnection extends SimpleChannelInboundHandler<ByteBuf> {
  /** Called on the loop. */
  interface Listener {
    void onMessage(SocketChannel channel, ByteBuffer bytes);

    void onError(Throwable cause);

    void onEnded(String why);
  }

  private final Listener listener;
  private final List<byte[]> awaitingConnection = new ArrayList<>();
  private @Nullable SocketChannel channel;
  private long unsentBytes;
  private boolean finishing;

  TcpConnection(Listener listener) {
    this.listener = listener;
  }

  boolean isConnected() {
    return channel != null;
  }

  long unsentBytes() {
    return unsentBytes;
  }

  void write(byte[] message) {
    byte[] bytes =
        ByteBuffer.allocate(TcpLinks.LENGTH_BYTES + message.length)
            .putInt(message.length)
            .put(message)
            .array();
    unsentBytes += bytes.length;
    if (channel == null) {
      awaitingConnection.add(bytes);
    } else {
      write(channel, bytes);
    }
  }

  /**
   * Closes the sending half once everything is written, and leaves the rest to the peer. Closing
   * with input unread would reset the connection, and the peer might never read the last frames.
   */
  void finish() {
    finishing = true;
    maybeShutDownOutput();
  }

  void abort() {
    awaitingConnection.clear();
    if (channel != null) {
      channel.close();
    }
  }

  /** It is only ever added to a channel that is connected. */
  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    SocketChannel connected = (SocketChannel) context.channel();
    channel = connected;
    List<byte[]> waiting = List.copyOf(awaitingConnection);
    awaitingConnection.clear();
    waiting.forEach(bytes -> write(connected, bytes));
    maybeShutDownOutput();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
    listener.onMessage((SocketChannel) context.channel(), bytes.nioBuffer());
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    listener.onEnded("the other end closed it");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    listener.onError(cause);
  }

  private void write(SocketChannel to, byte[] bytes) {
    to.writeAndFlush(Unpooled.wrappedBuffer(bytes))
        .addListener(
            written -> {
              unsentBytes -= bytes.length;
              if (written.isSuccess()) {
                maybeShutDownOutput();
              } else {
                // A link must not skip a frame.
                listener.onEnded("a write failed");
              }
            });
  }

  private void maybeShutDownOutput() {
    if (finishing && unsentBytes == 0 && channel != null && channel.isActive()) {
      channel.shutdownOutput();
    }
  }
}
