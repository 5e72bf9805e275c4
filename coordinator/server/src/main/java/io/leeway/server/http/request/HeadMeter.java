package io.leeway.server.http.request;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.function.LongConsumer;

/**
 * Estimates the memory that one connection's requests take apart from their bodies: request lines,
 * headers and trailers, whether finished or not. It prices what goes into the HTTP decoder, and
 * takes off the bodies that come out. The decoder's buffers never shrink, so it tells of the peak.
 */
final class HeadMeter extends ChannelDuplexHandler {
  /** A byte is kept in the decoder's input, in its line buffer and in a string. */
  private static final int COST_OF_A_BYTE = 3;

  /** A header becomes several objects. */
  private static final int COST_OF_A_LINE = 200;

  /** The decoder refuses a request before it costs more than this. */
  private static final long MOST_FOR_A_REQUEST = 2 << 20;

  private final LongConsumer onNewPeak;
  private long cost;
  private long costOfLastRead;
  private long costSinceLastEnd;
  private long peak;

  /** The ends of requests and of their responses that are still to come. */
  private int openEnds;

  private boolean hasSettled;

  private HeadMeter(LongConsumer onNewPeak) {
    this.onNewPeak = onNewPeak;
  }

  /** Puts one handler before the decoder, and one before the pipeline's last. */
  static void install(ChannelHandlerContext last, LongConsumer onNewPeak) {
    ChannelPipeline pipeline = last.pipeline();
    HeadMeter meter = new HeadMeter(onNewPeak);
    String decoder = pipeline.context(HttpRequestDecoder.class).name();
    pipeline.addBefore(decoder, "head-meter-input", meter.new Input());
    pipeline.addBefore(last.name(), "head-meter", meter);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof HttpRequest) {
      openEnds += 2;
      hasSettled = false;
    }
    if (message instanceof HttpContent body) {
      costOfLastRead -= costOf(body.content());
    }
    if (message instanceof LastHttpContent) {
      costSinceLastEnd = 0;
    }
    noteEnd(message);
    context.fireChannelRead(message);
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    if (!(message instanceof HttpResponse response
        && response.status().codeClass() == HttpStatusClass.INFORMATIONAL)) {
      noteEnd(message);
    }
    context.write(message, promise);
  }

  private void noteEnd(Object message) {
    if (message instanceof LastHttpContent && openEnds > 0) {
      openEnds--;
      hasSettled = openEnds == 0;
    }
  }

  private static long costOf(ByteBuf bytes) {
    long cost = (long) COST_OF_A_BYTE * bytes.readableBytes();
    int end = bytes.writerIndex();
    for (int at = bytes.indexOf(bytes.readerIndex(), end, (byte) '\n');
        at >= 0;
        at = bytes.indexOf(at + 1, end, (byte) '\n')) {
      cost += COST_OF_A_LINE;
    }
    return cost;
  }

  private final class Input extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      if (hasSettled) {
        // The earlier requests are gone, but the read that ended them may have begun the next.
        cost = costSinceLastEnd;
        hasSettled = false;
      }
      costOfLastRead = message instanceof ByteBuf bytes ? costOf(bytes) : 0;
      context.fireChannelRead(message);
      cost = Math.min(cost + costOfLastRead, (1 + openEnds) * MOST_FOR_A_REQUEST);
      costSinceLastEnd = Math.max(0, costSinceLastEnd + costOfLastRead);
      if (cost > peak) {
        peak = cost;
        onNewPeak.accept(peak);
      }
    }
  }
}
