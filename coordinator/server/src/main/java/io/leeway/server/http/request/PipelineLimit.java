package io.leeway.server.http.request;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.util.ReferenceCountUtil;

/** Counts one connection's unanswered requests, of which Vert.x would queue any number. */
final class PipelineLimit extends ChannelDuplexHandler {
  private static final int MAX_UNANSWERED = 32;

  private final Runnable onExceeded;
  private int unanswered;

  PipelineLimit(Runnable onExceeded) {
    this.onExceeded = onExceeded;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof HttpRequest && ++unanswered == MAX_UNANSWERED + 1) {
      onExceeded.run();
    }
    if (unanswered > MAX_UNANSWERED) {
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
