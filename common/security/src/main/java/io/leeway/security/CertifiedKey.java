package io.leeway.security;

import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.stream.IntStream;

/** A private key and its certificate. They share a file, so that they are replaced together. */
public record CertifiedKey(PrivateKey key, X509Certificate certificate) {
  public static List<CertifiedKey> parseAll(String pem) {
    List<PrivateKey> keys = Pem.privateKeys(pem);
    List<X509Certificate> certificates = Pem.certificates(pem);
    if (keys.size() != certificates.size()) {
      throw new IllegalArgumentException("each private key must come with one certificate");
    }
    return IntStream.range(0, keys.size())
        .mapToObj(i -> new CertifiedKey(keys.get(i), certificates.get(i)))
        .toList();
  }

  public static CertifiedKey parse(String pem) {
    return parseAll(pem).get(0);
  }

  public String pem() {
    return Pem.of(key) + Pem.of(certificate);
  }

  @Override
  public String toString() {
    return certificate.getSubjectX500Principal().toString();
  }
}
