package io.leeway.catalog.zookeeper;

import io.leeway.security.Credentials;
import io.leeway.security.Role;
import io.leeway.security.authority.ProcessKey;
import java.io.IOException;
import java.lang.reflect.Field;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.apache.zookeeper.common.QuorumX509Util;
import org.apache.zookeeper.common.X509Exception;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.auth.ProviderRegistry;
import org.apache.zookeeper.server.auth.X509AuthenticationProvider;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.jspecify.annotations.Nullable;

/**
 * TLS for a member's ports. Given only files, ZooKeeper would admit any certificate of the
 * cluster's, a relay's too. It takes other rules only as classes named in system properties, so the
 * members in one process share their credentials.
 */
public final class MemberTls {
  private static final String NETTY_FACTORY = "org.apache.zookeeper.server.NettyServerCnxnFactory";

  private static volatile @Nullable Credentials ofProcess;

  /** Every thread of a member's server descends from the one that started it. */
  private static final InheritableThreadLocal<OpenConnections> OF_MEMBER =
      new InheritableThreadLocal<>();

  private MemberTls() {}

  /** The replication and election ports admit only members. ZooKeeper makes this. */
  public static final class Quorum implements Supplier<SSLContext> {
    @Override
    public SSLContext get() {
      return Objects.requireNonNull(OF_MEMBER.get()).contextForMembers();
    }
  }

  /** The client port admits only coordinators. ZooKeeper makes this. */
  public static final class Clients extends X509AuthenticationProvider {
    public Clients() {
      super(
          Objects.requireNonNull(ofProcess).trustIn(Role.COORDINATOR),
          Objects.requireNonNull(ofProcess).keyManager());
    }
  }

  /**
   * A member of an earlier release ignores the offer, and both then show the keys of their files.
   */
  private static final class OfferingSockets extends QuorumX509Util {
    @Override
    public SSLSocket createSSLSocket() throws X509Exception, IOException {
      return offering(super.createSSLSocket());
    }

    @Override
    public SSLSocket createSSLSocket(Socket accepted, byte[] read)
        throws X509Exception, IOException {
      return offering(super.createSSLSocket(accepted, read));
    }

    private static SSLSocket offering(SSLSocket socket) {
      SSLParameters parameters = socket.getSSLParameters();
      parameters.setApplicationProtocols(new String[] {Credentials.PROCESS_KEYS});
      socket.setSSLParameters(parameters);
      return socket;
    }
  }

  /** ZooKeeper has no setting for an application protocol. */
  static void offerProcessKeys(QuorumPeer peer) {
    try {
      Field sockets = QuorumPeer.class.getDeclaredField("x509Util");
      sockets.setAccessible(true);
      sockets.set(peer, new OfferingSockets());
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this is not the ZooKeeper that Leeway was built with", e);
    }
  }

  static void applyToProcess(Credentials credentials) {
    ofProcess = credentials;
    // The first endorsement loads a library, for which no handshake has time.
    ProcessKey.endorsedBy(credentials.ownKey());
    System.getProperties()
        .putAll(
            Map.of(
                "zookeeper.ssl.quorum.context.supplier.class",
                Quorum.class.getName(),
                "zookeeper.ssl.quorum.enabledProtocols",
                Credentials.PROTOCOL,
                "zookeeper.ssl.quorum.clientAuth",
                "need",
                "zookeeper.ssl.authProvider",
                "x509",
                "zookeeper.ssl.enabledProtocols",
                Credentials.PROTOCOL,
                "zookeeper.ssl.clientAuth",
                "need",
                "zookeeper.ssl.clientHostnameVerification",
                "false",
                "zookeeper.authProvider.x509",
                Clients.class.getName()));
    ProviderRegistry.addOrUpdateProvider("zookeeper.authProvider.x509");
  }

  /** Call it on the thread that is about to start the member's server. */
  static OpenConnections watchConnections(MemberConfig config, Credentials credentials) {
    OpenConnections connections = new OpenConnections(config, credentials);
    OF_MEMBER.set(connections);
    return connections;
  }

  /** For the port on which members ask each other's status; null without TLS. */
  static @Nullable SSLContext amongMembers(MemberConfig config) {
    return config.credentials() == null ? null : config.credentials().contextFor(Role.CATALOG);
  }

  /** Of ZooKeeper's two transports only Netty's has TLS, and it too is chosen by a property. */
  static synchronized ServerCnxnFactory clientPort(InetSocketAddress address, int maxPerHost)
      throws IOException {
    System.setProperty(ServerCnxnFactory.ZOOKEEPER_SERVER_CNXN_FACTORY, NETTY_FACTORY);
    try {
      ServerCnxnFactory factory = ServerCnxnFactory.createFactory();
      factory.configure(address, maxPerHost, -1, true);
      return factory;
    } finally {
      System.clearProperty(ServerCnxnFactory.ZOOKEEPER_SERVER_CNXN_FACTORY);
    }
  }
}
