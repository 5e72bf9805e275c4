package io.leeway.catalog.zookeeper;

import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.TokenBucket;
import io.leeway.security.Credentials;
import io.leeway.security.Role;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import org.apache.zookeeper.ClientCnxnSocketNetty;
import org.apache.zookeeper.client.ZKClientConfig;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** How a coordinator connects to the catalog's members. */
final class ClientSettings {
  private static final Logger LOG = LoggerFactory.getLogger(ClientSettings.class);
  private static final double WARNINGS_PER_SECOND = 1.0 / 30;

  private final @Nullable Credentials credentials;
  private final @Nullable SSLContext tls;
  private final TokenBucket warnings =
      new TokenBucket(1, WARNINGS_PER_SECOND, Clock.SYSTEM.monotonicUs());

  ClientSettings(@Nullable Credentials credentials) {
    this.credentials = credentials;
    this.tls = credentials == null ? null : credentials.contextFor(Role.CATALOG);
  }

  /** For asking a member whether it is serving; null without TLS. */
  @Nullable SSLContext tls() {
    return tls;
  }

  /** Returns a value that stays equal until a session's certificates are out of date. */
  Object edition() {
    return credentials == null ? this : credentials.edition();
  }

  /** Returns none without TLS. */
  List<X509Certificate> authorities() {
    return credentials == null ? List.of() : credentials.authorities();
  }

  ZKClientConfig forSession() {
    ZKClientConfig config = new ZKClientConfig();
    // SASL starts with a reverse DNS lookup, which can take seconds, even when it is not set up.
    if (System.getProperty("java.security.auth.login.config") == null) {
      config.setProperty(ZKClientConfig.ENABLE_CLIENT_SASL_KEY, "false");
    }
    if (credentials != null) {
      tlsProperties(credentials.folder()).forEach(config::setProperty);
    }
    return config;
  }

  synchronized void warnOfHandshake(String member, SSLHandshakeException failure) {
    if (warnings.tryTake(Clock.SYSTEM.monotonicUs())) {
      LOG.warn(
          "TLS with catalog member {} failed: {}. If it goes on, check that both have this"
              + " cluster's current credentials.",
          member,
          failure.getMessage());
    }
  }

  /**
   * The files are read for each session. ZooKeeper checks the host name here, and not the role. But
   * only a member's certificate or a coordinator's may serve, and a coordinator may write the
   * catalog anyway.
   */
  private static Map<String, String> tlsProperties(Path folder) {
    return Map.of(
        ZKClientConfig.SECURE_CLIENT,
        "true",
        ZKClientConfig.ZOOKEEPER_CLIENT_CNXN_SOCKET,
        ClientCnxnSocketNetty.class.getName(),
        "zookeeper.ssl.keyStore.location",
        folder.resolve(Credentials.IDENTITY_FILE).toString(),
        "zookeeper.ssl.trustStore.location",
        folder.resolve(Credentials.AUTHORITY_FILE).toString(),
        "zookeeper.ssl.enabledProtocols",
        Credentials.PROTOCOL);
  }
}
