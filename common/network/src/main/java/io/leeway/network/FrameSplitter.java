package io.leeway.network;

import io.leeway.link.Frame;
import io.leeway.protocol.time.Clock;
import io.leeway.security.Identity;
import io.leeway.security.Role;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a link's bytes into frames. A relay's frame is charged to its zone's quota as soon as its
 * length is known, and so before it is buffered.
 */
final class FrameSplitter extends LengthFieldBasedFrameDecoder {
  private final TcpLinks links;
  private @Nullable RelayQuota quota;
  private boolean identified;
  private boolean charged;
  private long heldBytes;

  FrameSplitter(TcpLinks links) {
    super(Frame.MAX_BYTES, 0, TcpLinks.LENGTH_BYTES, 0, TcpLinks.LENGTH_BYTES);
    this.links = links;
  }

  @Override
  protected @Nullable Object decode(ChannelHandlerContext context, ByteBuf in) throws Exception {
    if (!identified) {
      identified = true;
      identifySender(context.channel());
    }
    if (quota != null && !charged && in.readableBytes() >= TcpLinks.LENGTH_BYTES) {
      long length = in.getUnsignedInt(in.readerIndex());
      quota.chargeFrame(length, Clock.SYSTEM.monotonicUs());
      quota.chargeHeld(length);
      heldBytes = length;
      charged = true;
    }
    Object frame = super.decode(context, in);
    if (frame != null) {
      release();
    }
    return frame;
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    release();
  }

  private void release() {
    if (quota != null) {
      quota.chargeHeld(-heldBytes);
    }
    heldBytes = 0;
    charged = false;
  }

  private void identifySender(Channel channel) {
    Identity sender = LinkAuthorization.senderOn(channel);
    if (sender != null && sender.role() == Role.RELAY) {
      quota = links.quotaOf(sender.zone());
      quota.chargeLink(Clock.SYSTEM.monotonicUs());
    }
  }
}
