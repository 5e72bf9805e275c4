package io.leeway.security.authority;

import io.leeway.security.CertifiedKey;
import java.security.KeyPair;
import java.security.PublicKey;
import java.util.Base64;

/**
 * A key that only this process has, and that is never written down. No stolen file holds it, so a
 * connection that was made with it can be vouched for after a rotation.
 */
public final class ProcessKey {
  private static final KeyPair PAIR = Certificates.newKeyPair();

  private ProcessKey() {}

  /** Returns this key, with a certificate that the process's own credentials have signed. */
  public static CertifiedKey endorsedBy(CertifiedKey own) {
    return Certificates.endorse(PAIR, own);
  }

  public static String name() {
    return nameOf(PAIR.getPublic());
  }

  public static String nameOf(PublicKey key) {
    return Base64.getEncoder().encodeToString(key.getEncoded());
  }
}
