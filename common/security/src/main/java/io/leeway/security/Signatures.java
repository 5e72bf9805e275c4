package io.leeway.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.security.GeneralSecurityException;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Base64;

/**
 * Signs texts with a process's key, so that others can carry them and change nothing. A signature
 * holds its signer's certificate.
 *
 * @param purpose keeps a signature from meaning anything else, as to TLS, which uses the same key
 */
public record Signatures(Credentials credentials, String purpose) {
  private static final String ALGORITHM = "SHA256withECDSA";

  public String sign(String text) {
    CertifiedKey own = credentials.ownKey();
    try {
      Signature signature = Signature.getInstance(ALGORITHM);
      signature.initSign(own.key());
      signature.update(bytesOf(text));
      Base64.Encoder base64 = Base64.getEncoder();
      return base64.encodeToString(own.certificate().getEncoded())
          + " "
          + base64.encodeToString(signature.sign());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this process's key cannot sign", e);
    }
  }

  /** Returns whether a process of this cluster that has a role made the signature of a text. */
  public boolean isSignedBy(Role role, String text, String signed) {
    String[] parts = signed.split(" ", 2);
    try {
      X509Certificate signer =
          (X509Certificate)
              CertificateFactory.getInstance("X.509")
                  .generateCertificate(
                      new ByteArrayInputStream(Base64.getDecoder().decode(parts[0])));
      if (parts.length < 2
          || !credentials.stillTrusts(signer)
          || Identity.of(signer).role() != role) {
        return false;
      }
      Signature signature = Signature.getInstance(ALGORITHM);
      signature.initVerify(signer.getPublicKey());
      signature.update(bytesOf(text));
      return signature.verify(Base64.getDecoder().decode(parts[1]));
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      return false;
    }
  }

  private byte[] bytesOf(String text) {
    return (purpose + "\n" + text).getBytes(UTF_8);
  }
}
