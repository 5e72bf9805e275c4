package io.leeway.security;

import io.leeway.protocol.seal.KeyRing;
import io.leeway.protocol.seal.SecretFile;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509ExtendedKeyManager;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509TrustManager;

/**
 * The folder that a catalog member, a coordinator or a relay is given. Each file is read again when
 * it changes, and applies from the next handshake, datagram or request. Any thread may call.
 */
public final class Credentials {
  /** The holder's private key and certificate. */
  public static final String IDENTITY_FILE = "identity.pem";

  /** The authority's certificate, or two during a rotation. */
  public static final String AUTHORITY_FILE = "ca.pem";

  /** Only a relay has it. */
  public static final String ZONE_KEY_FILE = "zone.key";

  /** Only a coordinator has it. */
  public static final String TOKENS_FILE = "tokens";

  public static final String PROTOCOL = "TLSv1.3";

  /** The application protocol by which two ends agree to show the keys of their processes. */
  public static final String PROCESS_KEYS = "leeway-process-keys";

  /**
   * Certificates are not checked when a TLS session is resumed, so sessions must expire during a
   * rotation.
   */
  private static final int SESSION_TIMEOUT_S = 60;

  private final Path folder;
  private final Supplier<CertifiedKey> own;
  private final Supplier<X509TrustManager> authority;
  private final Set<Runnable> listeners = ConcurrentHashMap.newKeySet();

  private Credentials(Path folder) throws IOException {
    this.folder = folder.toAbsolutePath();
    this.own =
        SecretFile.watch(folder.resolve(IDENTITY_FILE), CertifiedKey::parse)
            .whenChanged(this::tellListeners);
    this.authority =
        SecretFile.watch(folder.resolve(AUTHORITY_FILE), RoleTrust::validatorOf)
            .whenChanged(this::tellListeners);
  }

  /** Reads a folder, which must have been made for this role. */
  public static Credentials open(Path folder, Role role) throws IOException {
    Credentials credentials = new Credentials(folder);
    if (credentials.identity().role() != role) {
      throw new IOException(
          "%s holds the credentials of %s: give the folder that was made for a %s"
              .formatted(folder, credentials.identity(), role));
    }
    return credentials;
  }

  public Path folder() {
    return folder;
  }

  public Identity identity() {
    return Identity.of(own.get().certificate());
  }

  public CertifiedKey ownKey() {
    return own.get();
  }

  /** Returns a value that stays equal until this end's certificate or the authority changes. */
  public Object edition() {
    return List.of(own.get().certificate(), authority.get());
  }

  /** Has a listener called, on any thread, whenever the {@link #edition} has changed. */
  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  public void removeListener(Runnable listener) {
    listeners.remove(listener);
  }

  /** Follows a certificate that a handshake has accepted, for as long as its connection lasts. */
  public PeerCertificate follow(X509Certificate shown) {
    return new PeerCertificate(authority, shown);
  }

  /**
   * Whether a connection may go on, whose handshake accepted a certificate that may have expired.
   */
  public boolean stillTrusts(X509Certificate shown) {
    return RoleTrust.isSignedBy(authority.get(), shown);
  }

  /** Returns the certificates of the authorities that are trusted now. */
  public List<X509Certificate> authorities() {
    return List.of(authority.get().getAcceptedIssuers());
  }

  public X509ExtendedKeyManager keyManager() {
    return new OwnKey(own, UnaryOperator.identity());
  }

  public X509ExtendedTrustManager trustIn(Role... peers) {
    return new RoleTrust(authority, Set.of(peers));
  }

  /** For the JDK's sockets. One that listens must still be told to demand a certificate. */
  public SSLContext contextFor(Role... peers) {
    return contextFor(UnaryOperator.identity(), (socket, chain) -> {}, peers);
  }

  /**
   * The same, for sockets that may agree on {@link #PROCESS_KEYS}.
   *
   * @param processKey returns that key, as endorsed by the given one
   * @param onTrusted is told of each socket whose peer's chain has been accepted
   */
  public SSLContext contextFor(
      UnaryOperator<CertifiedKey> processKey,
      BiConsumer<Socket, X509Certificate[]> onTrusted,
      Role... peers) {
    TrustManager trust = new RoleTrust(authority, Set.of(peers), onTrusted);
    try {
      SSLContext context = SSLContext.getInstance(PROTOCOL);
      context.init(
          new KeyManager[] {new OwnKey(own, processKey)}, new TrustManager[] {trust}, null);
      context.getServerSessionContext().setSessionTimeout(SESSION_TIMEOUT_S);
      context.getClientSessionContext().setSessionTimeout(SESSION_TIMEOUT_S);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has " + PROTOCOL, e);
    }
  }

  public Supplier<KeyRing> watchZoneKeys() throws IOException {
    return SecretFile.watch(folder.resolve(ZONE_KEY_FILE), KeyRing::parse);
  }

  public Supplier<Tokens> watchTokens() throws IOException {
    return SecretFile.watch(folder.resolve(TOKENS_FILE), Tokens::parse);
  }

  private void tellListeners() {
    listeners.forEach(Runnable::run);
  }
}
