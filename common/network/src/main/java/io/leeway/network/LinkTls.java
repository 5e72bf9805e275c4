package io.leeway.network;

import io.leeway.security.Credentials;
import io.leeway.security.Role;
import io.netty.channel.Channel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLException;

/**
 * Mutual TLS for links. Only a coordinator may accept a link. A coordinator or a relay may dial
 * one.
 */
final class LinkTls {
  private final SslContext dialling;
  private final SslContext accepting;
  private final Executor handshakes;

  LinkTls(Credentials credentials, Executor handshakes) {
    this.handshakes = handshakes;
    this.dialling =
        build(
            SslContextBuilder.forClient()
                .keyManager(credentials.keyManager())
                .trustManager(credentials.trustIn(Role.COORDINATOR))
                .endpointIdentificationAlgorithm(null));
    this.accepting =
        build(
            SslContextBuilder.forServer(credentials.keyManager())
                .trustManager(credentials.trustIn(Role.COORDINATOR, Role.RELAY))
                .clientAuth(ClientAuth.REQUIRE));
  }

  SslHandler handlerFor(Channel channel) {
    boolean accepted = channel.parent() != null;
    return (accepted ? accepting : dialling).newHandler(channel.alloc(), handshakes);
  }

  private static SslContext build(SslContextBuilder builder) {
    try {
      return builder.protocols(Credentials.PROTOCOL).build();
    } catch (SSLException e) {
      throw new IllegalStateException("this platform has no " + Credentials.PROTOCOL, e);
    }
  }
}
