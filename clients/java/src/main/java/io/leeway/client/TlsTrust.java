package io.leeway.client;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** How a client knows that it has reached its own cluster. */
public final class TlsTrust {
  /**
   * Only the latest session with each coordinator is ever resumed, but the JDK would keep the last
   * 20,000 for a day.
   */
  private static final int SESSIONS_KEPT = 256;

  private TlsTrust() {}

  /** Trusts the certificates that the file holds now, and no others. */
  public static SSLContext inAuthority(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      for (Certificate each : CertificateFactory.getInstance("X.509").generateCertificates(in)) {
        store.setCertificateEntry("authority-" + store.size(), each);
      }
      TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
      trust.init(store);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      context.getClientSessionContext().setSessionCacheSize(SESSIONS_KEPT);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IOException(file + " is not a cluster's ca.pem: " + e.getMessage(), e);
    }
  }
}
