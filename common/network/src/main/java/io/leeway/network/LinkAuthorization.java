package io.leeway.network;

import static io.leeway.protocol.wire.WireReader.require;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;

import io.leeway.link.Frame;
import io.leeway.link.PeerHello;
import io.leeway.link.RelayHello;
import io.leeway.model.membership.Pins;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.security.Identity;
import io.leeway.security.Identity.Pin;
import io.leeway.security.Role;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Checks frames against the sender's certificate. A coordinator takes the sender's identity from
 * the hello that opens a link, so the hello must match the certificate.
 */
final class LinkAuthorization {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final MessageCodec<Frame> RELAY_FRAMES = Frame.relayCodec();

  /** Null on a link without TLS, where nothing is checked. */
  private @Nullable Identity sender;

  private final TcpLinks links;
  private long heldBytes;

  private LinkAuthorization(@Nullable Identity sender, TcpLinks links) {
    this.sender = sender;
    this.links = links;
  }

  /** Call it once something has been read, and so after any handshake. */
  static LinkAuthorization of(Channel channel, TcpLinks links) {
    return new LinkAuthorization(senderOn(channel), links);
  }

  /** Null on a link without TLS. */
  static @Nullable Identity senderOn(Channel channel) {
    boolean hasTls = channel.pipeline().get(SslHandler.class) != null;
    return hasTls ? Identity.of(LinkTls.peersOn(channel)) : null;
  }

  /** Takes the identity in a newer certificate, which has the same role and zone. */
  void update(Identity current) {
    sender = current;
  }

  /** A relay's datagrams count against its zone's quota, as its frames on the stream do. */
  void chargeDatagram(int bytes) {
    if (sender != null && sender.role() == Role.RELAY) {
      links.quotaOf(sender.zone()).chargeFrame(bytes, Clock.SYSTEM.monotonicUs());
    }
  }

  /**
   * Handles what the sender sent, and charges a relay's zone for the time. Only the thread's own
   * processor time counts, so no zone is charged for a pause of the process or a busy machine.
   */
  void runCharged(long earlierUs, Runnable handling) {
    if (sender == null || sender.role() != Role.RELAY) {
      handling.run();
      return;
    }
    long beganNs = THREADS.getCurrentThreadCpuTime();
    try {
      handling.run();
    } finally {
      long spentUs = NANOSECONDS.toMicros(THREADS.getCurrentThreadCpuTime() - beganNs);
      links.quotaOf(sender.zone()).chargeTime(earlierUs + spentUs, Clock.SYSTEM.monotonicUs());
    }
  }

  /** Charges a relay's zone for what the link now holds, in place of what it held before. */
  void chargeHeld(long bytes) {
    if (sender != null && sender.role() == Role.RELAY && bytes != heldBytes) {
      links.quotaOf(sender.zone()).chargeHeld(bytes - heldBytes);
      heldBytes = bytes;
    }
  }

  /** A relay's frame has only so many elements, and is refused unread if it is meant for peers. */
  Frame decode(ByteBuffer bytes) {
    return sender != null && sender.role() == Role.RELAY
        ? RELAY_FRAMES.decode(bytes, RelayQuota.MAX_FRAME_ELEMENTS)
        : links.encoder().codec().decode(bytes);
  }

  /** Throws if the frame claims another identity than the sender's, so that the link must end. */
  void authorize(Frame frame) {
    if (sender != null && frame instanceof PeerHello) {
      require(sender.role() == Role.COORDINATOR, sender + " claims to be a coordinator");
    } else if (sender != null && frame instanceof RelayHello hello) {
      require(
          sender.role() == Role.RELAY && sender.zone().equals(hello.zone()),
          sender + " claims to be a relay of zone " + hello.zone());
    }
  }

  /** Returns the pins in the sender's certificate, or none on a link without TLS. */
  Pins pins() {
    if (sender == null) {
      return Pins.NONE;
    }
    SortedMap<String, List<String>> byLabel =
        sender.pins().stream()
            .collect(
                groupingBy(Pin::label, TreeMap::new, mapping(Pin::value, Collectors.toList())));
    return new Pins(byLabel);
  }
}
