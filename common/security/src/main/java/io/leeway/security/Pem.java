package io.leeway.security;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayInputStream;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateEncodingException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;

/** Keys and certificates as text. Reading throws {@link IllegalArgumentException}. */
public final class Pem {
  private static final String CERTIFICATE = "CERTIFICATE";
  private static final String PRIVATE_KEY = "PRIVATE KEY";
  private static final int LINE_LENGTH = 64;

  private Pem() {}

  static List<X509Certificate> certificates(String text) {
    try {
      CertificateFactory factory = CertificateFactory.getInstance("X.509");
      List<X509Certificate> certificates = new ArrayList<>();
      for (byte[] der : blocks(CERTIFICATE, text)) {
        certificates.add(
            (X509Certificate) factory.generateCertificate(new ByteArrayInputStream(der)));
      }
      return certificates;
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException("a certificate is damaged", e);
    }
  }

  static List<PrivateKey> privateKeys(String text) {
    try {
      List<PrivateKey> keys = new ArrayList<>();
      for (byte[] der : blocks(PRIVATE_KEY, text)) {
        keys.add(KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(der)));
      }
      return keys;
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException("a private key is damaged, or is not an EC key", e);
    }
  }

  public static String of(X509Certificate certificate) {
    try {
      return block(CERTIFICATE, certificate.getEncoded());
    } catch (CertificateEncodingException e) {
      throw new IllegalArgumentException("a certificate is damaged", e);
    }
  }

  static String of(PrivateKey key) {
    return block(PRIVATE_KEY, key.getEncoded());
  }

  private static String block(String kind, byte[] der) {
    String lines = Base64.getMimeEncoder(LINE_LENGTH, "\n".getBytes(US_ASCII)).encodeToString(der);
    return "-----BEGIN %s-----\n%s\n-----END %1$s-----\n".formatted(kind, lines);
  }

  private static List<byte[]> blocks(String kind, String text) {
    List<byte[]> blocks =
        Pattern.compile("-----BEGIN %s-----([^-]*)-----END %1$s-----".formatted(kind))
            .matcher(text)
            .results()
            .map(block -> Base64.getMimeDecoder().decode(block.group(1)))
            .toList();
    if (blocks.isEmpty()) {
      throw new IllegalArgumentException("it has no BEGIN " + kind + " section");
    }
    return blocks;
  }
}
