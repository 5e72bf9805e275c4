package io.leeway.network;

import static io.leeway.protocol.wire.WireReader.require;

import io.leeway.link.Frame;
import io.leeway.link.PeerHello;
import io.leeway.link.RelayHello;
import io.leeway.link.RosterRequests;
import io.leeway.model.roster.Member;
import io.leeway.protocol.wire.MalformedMessageException;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.protocol.wire.WireReader;
import io.leeway.security.Identity;
import io.leeway.security.Role;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import java.nio.ByteBuffer;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/**
 * What the other end of a link may say, going by its certificate. A coordinator judges every later
 * frame by the hello that opened the link, so it is the hello that must be true.
 */
final class LinkAuthorization {
  /** Null on a link without TLS, where anyone may say anything. */
  private final @Nullable Identity sender;

  private final MalformedInput refusals;

  private LinkAuthorization(@Nullable Identity sender, MalformedInput refusals) {
    this.sender = sender;
    this.refusals = refusals;
  }

  /** Call it once something has been read, and so after any handshake. */
  static LinkAuthorization of(Channel channel, MalformedInput refusals) {
    return new LinkAuthorization(senderOn(channel), refusals);
  }

  /** Null on a link without TLS. */
  static @Nullable Identity senderOn(Channel channel) {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    if (tls == null) {
      return null;
    }
    try {
      X509Certificate shown = (X509Certificate) tls.engine().getSession().getPeerCertificates()[0];
      return Identity.of(shown);
    } catch (SSLPeerUnverifiedException e) {
      throw new IllegalStateException("a link was read before its peer had shown a certificate", e);
    }
  }

  /** Returns as much of the frame as may be believed, or throws if the link must end. */
  Frame read(ByteBuffer bytes, MessageCodec<Frame> codec) {
    boolean fromRelay = sender != null && sender.role() == Role.RELAY;
    int maxElements = fromRelay ? RelayQuota.MAX_FRAME_ELEMENTS : Integer.MAX_VALUE;
    return vet(WireReader.decode(bytes, maxElements, codec::read));
  }

  private Frame vet(Frame frame) {
    if (sender == null) {
      return frame;
    }
    if (frame instanceof PeerHello) {
      require(sender.role() == Role.COORDINATOR, sender + " claims to be a coordinator");
    } else if (frame instanceof RelayHello hello) {
      require(
          sender.role() == Role.RELAY && sender.zone().equals(hello.zone()),
          sender + " claims to be a relay of zone " + hello.zone());
    } else if (frame instanceof RosterRequests applications) {
      return new RosterRequests(vouchedFor(applications.joining(), sender), applications.leaving());
    }
    return frame;
  }

  /** The link stays, or one server with a false label could cut off its whole zone. */
  private List<Member> vouchedFor(List<Member> joining, Identity relay) {
    List<Member> vouched = new ArrayList<>();
    for (Member member : joining) {
      if (relay.mayVouchFor(member.labels())) {
        vouched.add(member);
      } else {
        String problem = "%s has labels other than %s".formatted(member.id(), relay.pins());
        refusals.note(relay, new MalformedMessageException(problem));
      }
    }
    return vouched;
  }
}
