import io.leeway.link.*;
import io.leeway.network.*;
import io.leeway.protocol.wire.*;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.*;
import io.netty.channel.*;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioDatagramChannel;
import io.netty.handler.codec.*;
import io.netty.handler.codec.quic.*;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.File;
import java.net.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.function.*;

/** Sends frames on many links once a beat, and prints how late they were. See run.py. */
public class Candidates {
  static final int PORT = 7410;
  static final long BEAT_MS = 1_800;
  static final int WARM_UP_BEATS = 3;

  record Blob(int link, int beat, long sentAtNs, byte[] padding) implements Frame {
    public void write(WireWriter out) {
      out.signed(link).signed(beat).fixed64(sentAtNs).bytes(padding);
    }
  }

  static final MessageCodec<Frame> CODEC =
      Frame.relayCodec()
          .with(100, Blob.class, in -> new Blob((int) in.signed(), (int) in.signed(), in.fixed64(), in.bytes()));
  static final Map<List<Integer>, Double> DELAYS_MS = new ConcurrentHashMap<>();

  public static void main(String[] args) throws Exception {
    String mode = args[1];
    int links = Integer.parseInt(args[3]);
    int beats = Integer.parseInt(args[5]);
    if (args[0].equals("receive")) {
      receive(mode);
      Thread.sleep((beats + 8) * BEAT_MS);
      report(links, beats, Double.parseDouble(args[6]));
    } else {
      send(mode, args[2], links, Integer.parseInt(args[4]), beats);
    }
    System.exit(0);
  }

  static void note(Frame frame) {
    if (frame instanceof Blob blob && blob.beat() >= WARM_UP_BEATS) {
      DELAYS_MS.putIfAbsent(List.of(blob.link(), blob.beat()), (System.nanoTime() - blob.sentAtNs()) / 1e6);
    }
  }

  static void report(int links, int beats, double oneWayMs) {
    double[] all = DELAYS_MS.values().stream().mapToDouble(d -> d).sorted().toArray();
    Map<Integer, Double> last = new HashMap<>();
    DELAYS_MS.forEach((key, delay) -> last.merge(key.get(1), delay, Math::max));
    double[] slowest = last.values().stream().mapToDouble(d -> d).sorted().toArray();
    System.out.printf(
        "frames %d/%d  late %.2f%%  p50 %.0f  p99 %.0f  max %.0f  slowest of a beat: median %.0f",
        all.length, links * (beats - WARM_UP_BEATS),
        100.0 * Arrays.stream(all).filter(d -> d > oneWayMs + 100).count() / all.length,
        all[all.length / 2], all[all.length * 99 / 100], all[all.length - 1], slowest[slowest.length / 2]);
  }

  static TcpLinks links(EventLoops loops, MachineRunner runner) {
    return new TcpLinks(CODEC, loops, runner, TrafficMeter.inMemory().atRelay(), null);
  }

  static void receive(String mode) throws Exception {
    if (mode.equals("quic")) {
      QuicSslContext tls = QuicSslContextBuilder.forServer(new File("key.pem"), null, new File("cert.pem")).applicationProtocols("x").build();
      bind(PORT, limits(new QuicServerCodecBuilder()).sslContext(tls).handler(new Shared())
          .streamHandler(new ChannelInitializer<QuicStreamChannel>() {
            protected void initChannel(QuicStreamChannel stream) {
              stream.pipeline().addLast(new LengthFieldBasedFrameDecoder(1 << 24, 0, 4, 0, 4), new SimpleChannelInboundHandler<ByteBuf>() {
                protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
                  note(CODEC.decode(bytes.nioBuffer()));
                }
              });
            }
          }).build());
      return;
    }
    if (mode.startsWith("tcp")) {
      // With its UDP port taken, a listener offers only the stream.
      taken = new DatagramSocket(PORT);
    }
    EventLoops loops = new EventLoops("receive", 1);
    MachineRunner runner = loops.newRunner();
    TcpLinks links = links(loops, runner);
    links.listen(new InetSocketAddress(PORT));
    runner.execute(() -> links.start(new Link.Listener() {
      public void onFrame(Link link, Frame frame) { note(frame); }
      public void onClosed(Link link) {}
    }));
  }

  static DatagramSocket taken;

  static void send(String mode, String host, int count, int bytes, int beats) throws Exception {
    List<Consumer<Blob>> senders = new ArrayList<>();
    if (mode.equals("quic")) {
      QuicSslContext tls = QuicSslContextBuilder.forClient().trustManager(InsecureTrustManagerFactory.INSTANCE).applicationProtocols("x").build();
      List<Future<QuicChannel>> dials = new ArrayList<>();
      for (int i = 0; i < count; i++) {
        dials.add(QuicChannel.newBootstrap(bind(0, limits(new QuicClientCodecBuilder()).sslContext(tls).build()))
            .streamHandler(new Shared()).remoteAddress(new InetSocketAddress(host, PORT)).connect());
      }
      for (Future<QuicChannel> dial : dials) {
        Channel stream = dial.get().createStream(QuicStreamType.BIDIRECTIONAL, new Shared()).get();
        senders.add(blob -> {
          byte[] body = CODEC.encode(blob);
          stream.writeAndFlush(Unpooled.buffer().writeInt(body.length).writeBytes(body));
        });
      }
    } else {
      EventLoops loops = new EventLoops("send", 1);
      MachineRunner runner = loops.newRunner();
      TcpLinks links = links(loops, runner);
      runner.execute(() -> links.start(new Link.Listener() {
        public void onFrame(Link link, Frame frame) {}
        public void onClosed(Link link) {}
      }));
      for (int i = 0; i < count; i++) {
        List<Link> copies = new ArrayList<>();
        for (int copy = mode.equals("tcp-twice") ? 2 : 1; copy > 0; copy--) {
          copies.add(runner.call(() -> links.dial(host + ":" + PORT)));
        }
        senders.add(blob -> runner.execute(() -> copies.forEach(link -> link.send(blob))));
      }
    }
    long startMs = System.currentTimeMillis();
    for (int beat = 0; beat < beats; beat++) {
      Thread.sleep(Math.max(0, startMs + beat * BEAT_MS - System.currentTimeMillis()));
      for (int link = 0; link < count; link++) {
        senders.get(link).accept(new Blob(link, beat, System.nanoTime(), new byte[bytes]));
      }
      if (mode.equals("tcp-tail")) {
        Thread.sleep(10);
        senders.forEach(sender -> sender.accept(new Blob(0, -1, 0, new byte[0])));
      }
    }
    Thread.sleep(3 * BEAT_MS);
  }

  @ChannelHandler.Sharable
  static class Shared extends ChannelInboundHandlerAdapter {}

  static final EventLoopGroup GROUP = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());

  static Channel bind(int port, ChannelHandler codec) throws Exception {
    return new Bootstrap().group(GROUP).channel(NioDatagramChannel.class).option(ChannelOption.SO_RCVBUF, 4 << 20).handler(codec).bind(port).sync().channel();
  }

  static <B extends QuicCodecBuilder<B>> B limits(B builder) {
    return builder.maxIdleTimeout(30, TimeUnit.SECONDS).initialMaxData(1 << 30).initialMaxStreamsBidirectional(10)
        .initialMaxStreamDataBidirectionalLocal(1 << 26).initialMaxStreamDataBidirectionalRemote(1 << 26);
  }
}
