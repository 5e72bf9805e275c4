package io.leeway.server.http;

import io.leeway.network.Newcomers;
import io.netty.bootstrap.ServerBootstrap;
import io.vertx.core.impl.transports.NioTransport;
import io.vertx.core.net.TcpConfig;
import io.vertx.core.transport.Transport;
import org.jspecify.annotations.Nullable;

/**
 * Vert.x's usual transport, which also counts {@link Newcomers}. Vert.x itself tells of a
 * connection only once its handshake has ended.
 */
final class GuardedTransport extends NioTransport implements Transport {
  private final Newcomers newcomers;

  GuardedTransport(Newcomers newcomers) {
    this.newcomers = newcomers;
  }

  @Override
  public void configure(TcpConfig config, boolean domainSocket, ServerBootstrap bootstrap) {
    super.configure(config, domainSocket, bootstrap);
    bootstrap.handler(newcomers);
  }

  @Override
  public String name() {
    return "nio";
  }

  @Override
  public boolean available() {
    return true;
  }

  @Override
  public @Nullable Throwable unavailabilityCause() {
    return null;
  }

  @Override
  public NioTransport implementation() {
    return this;
  }
}
