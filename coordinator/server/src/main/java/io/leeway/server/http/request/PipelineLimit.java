package io.leeway.server.http.request;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.util.ReferenceCountUtil;

/**
 * Limits how far one connection may ask ahead of what it reads. Vert.x would queue all the requests
 * that arrive together, and would keep a connection whose replies are backed up until it is idle.
 */
final class PipelineLimit extends ChannelDuplexHandler {
  private static final int MAX_UNANSWERED = 32;

  private final Runnable onExceeded;
  private int unanswered;
  private boolean exceeded;

  PipelineLimit(Runnable onExceeded) {
    this.onExceeded = onExceeded;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof HttpRequest && !exceeded) {
      unanswered++;
      exceeded = unanswered > MAX_UNANSWERED || !context.channel().isWritable();
      if (exceeded) {
        onExceeded.run();
      }
    }
    if (exceeded) {
      ReferenceCountUtil.release(message);
    } else {
      context.fireChannelRead(message);
    }
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    if (message instanceof HttpResponse response
        && response.status().codeClass() != HttpStatusClass.INFORMATIONAL) {
      unanswered--;
    }
    context.write(message, promise);
  }
}
