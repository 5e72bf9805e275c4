package io.leeway.network;

import static io.leeway.protocol.wire.WireReader.require;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;

import io.leeway.link.Frame;
import io.leeway.link.PeerHello;
import io.leeway.link.RelayHello;
import io.leeway.link.RosterRequests;
import io.leeway.model.roster.Member;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.wire.MalformedMessageException;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.security.Identity;
import io.leeway.security.Identity.Pin;
import io.leeway.security.Role;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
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
  void runCharged(Runnable handling) {
    if (sender == null || sender.role() != Role.RELAY) {
      handling.run();
      return;
    }
    long beganNs = THREADS.getCurrentThreadCpuTime();
    try {
      handling.run();
    } finally {
      long spentUs = NANOSECONDS.toMicros(THREADS.getCurrentThreadCpuTime() - beganNs);
      links.quotaOf(sender.zone()).chargeTime(spentUs, Clock.SYSTEM.monotonicUs());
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

  /**
   * Returns the part of the frame that the sender is allowed to send, or throws if the link must
   * end.
   */
  Frame authorize(Frame frame) {
    if (sender == null) {
      return frame;
    }
    if (frame instanceof PeerHello) {
      require(sender.role() == Role.COORDINATOR, sender + " claims to be a coordinator");
    } else if (frame instanceof RelayHello hello) {
      require(
          sender.role() == Role.RELAY && sender.zone().equals(hello.zone()),
          sender + " claims to be a relay of zone " + hello.zone());
    } else if (frame instanceof RosterRequests requests) {
      Map<String, Set<String>> pins =
          sender.pins().stream().collect(groupingBy(Pin::label, mapping(Pin::value, toSet())));
      return new RosterRequests(
          permitted(requests.joining(), sender),
          requests.leaving(),
          requests.heardByUs(),
          requests.doubtUs(),
          Stream.concat(
                  permitted(requests.twins(), sender).stream(),
                  refused(requests.twins(), sender).stream())
              .toList(),
          pins,
          refused(requests.joining(), sender),
          forbidden(requests.joining(), sender));
    }
    return frame;
  }

  private static List<Member> forbidden(List<Member> joining, Identity relay) {
    return joining.stream().filter(member -> !relay.mayVouchFor(member.labels())).toList();
  }

  /** Returns those, with the first allowed value in place of each that is forbidden. */
  private List<Member> refused(List<Member> joining, Identity relay) {
    List<Member> refused = new ArrayList<>();
    for (Member member : forbidden(joining, relay)) {
      try {
        refused.add(member.withLabels(allowedValues(member, relay.pins())));
      } catch (IllegalArgumentException e) {
        links.loops().malformedInput().note(relay, new MalformedMessageException(e.toString()));
      }
    }
    return refused;
  }

  private static Map<String, String> allowedValues(Member member, List<Pin> pins) {
    Map<String, String> allowed = new HashMap<>();
    for (Pin pin : pins) {
      Pin own = new Pin(pin.label(), member.labels().getOrDefault(pin.label(), ""));
      allowed.putIfAbsent(pin.label(), pins.contains(own) ? own.value() : pin.value());
    }
    return allowed;
  }

  /** Drops members with forbidden labels. Closing the link instead would cut off the whole zone. */
  private List<Member> permitted(List<Member> joining, Identity relay) {
    List<Member> allowed = new ArrayList<>();
    for (Member member : joining) {
      if (relay.mayVouchFor(member.labels())) {
        allowed.add(member);
      } else {
        String problem = "%s has labels other than %s".formatted(member.id(), relay.pins());
        links.loops().malformedInput().note(relay, new MalformedMessageException(problem));
      }
    }
    return allowed;
  }
}
