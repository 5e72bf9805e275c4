package io.leeway.network;

import io.leeway.network.CertificateWatch.Bindings;
import io.leeway.security.Credentials;
import io.leeway.security.Role;
import io.netty.channel.Channel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.internal.tcnative.SSL;
import io.netty.util.AttributeKey;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;

/**
 * Mutual TLS for links. Only a coordinator may accept a link. A coordinator or a relay may dial
 * one.
 */
final class LinkTls {
  private static final AttributeKey<X509Certificate> OWN_CERTIFICATE =
      AttributeKey.valueOf(LinkTls.class, "own certificate");

  private final SslContext dialling;
  private final SslContext accepting;
  private final Executor handshakes;
  private final Credentials credentials;

  LinkTls(Credentials credentials, Executor handshakes) {
    this.handshakes = handshakes;
    this.credentials = credentials;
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
    channel.attr(OWN_CERTIFICATE).set(credentials.ownKey().certificate());
    boolean accepted = channel.parent() != null;
    return (accepted ? accepting : dialling).newHandler(channel.alloc(), handshakes);
  }

  /** Call it once the handshake is done. */
  CertificateWatch watch(Channel channel) {
    return new CertificateWatch(
        credentials, channel.attr(OWN_CERTIFICATE).get(), peersOn(channel), bindingsOf(channel));
  }

  /** Both ends of one connection, and nobody else, know its secret. Only BoringSSL tells it. */
  private static Bindings bindingsOf(Channel channel) {
    if (!(channel.pipeline().get(SslHandler.class).engine()
        instanceof ReferenceCountedOpenSslEngine engine)) {
      return Bindings.NONE;
    }
    byte[] secret = SSL.getMasterKey(engine.sslPointer());
    byte[] dialling = Arrays.copyOf(secret, secret.length + 1);
    byte[] accepting = dialling.clone();
    accepting[secret.length] = 1;
    return engine.getUseClientMode()
        ? new Bindings(dialling, accepting)
        : new Bindings(accepting, dialling);
  }

  /** Returns the certificate that the other end showed in the handshake, which must be done. */
  static X509Certificate peersOn(Channel channel) {
    try {
      SslHandler tls = channel.pipeline().get(SslHandler.class);
      return (X509Certificate) tls.engine().getSession().getPeerCertificates()[0];
    } catch (SSLPeerUnverifiedException e) {
      throw new IllegalStateException("a link was read before its peer had shown a certificate", e);
    }
  }

  private static SslContext build(SslContextBuilder builder) {
    try {
      return builder.protocols(Credentials.PROTOCOL).build();
    } catch (SSLException e) {
      throw new IllegalStateException("this platform has no " + Credentials.PROTOCOL, e);
    }
  }
}
