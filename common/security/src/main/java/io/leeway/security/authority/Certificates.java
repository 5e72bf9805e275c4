package io.leeway.security.authority;

import io.leeway.security.CertifiedKey;
import io.leeway.security.Identity;
import io.leeway.security.Role;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** Makes P-256 keys and their certificates. */
final class Certificates {
  /** Long, because an expiry that nobody saw coming is an outage. Rotation is what revokes. */
  private static final Duration LIFETIME = Duration.ofDays(3_650);

  /** A relay's wall clock need not be right. */
  private static final Duration BACKDATING = Duration.ofDays(30);

  private static final int SERIAL_BITS = 127;

  private Certificates() {}

  /** A self-signed authority, whose serial number is its generation. */
  static CertifiedKey newAuthority(int generation) {
    try {
      KeyPair pair = newKeyPair();
      X500Principal name = new X500Principal("CN=Leeway authority " + UUID.randomUUID());
      X509v3CertificateBuilder draft =
          draft(name, BigInteger.valueOf(generation), name, pair)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
      return new CertifiedKey(pair.getPrivate(), sign(draft, pair.getPrivate()));
    } catch (GeneralSecurityException | OperatorCreationException | IOException e) {
      throw new IllegalStateException("this JDK cannot make a P-256 certificate", e);
    }
  }

  static int generationOf(CertifiedKey authority) {
    return authority.certificate().getSerialNumber().intValueExact();
  }

  static CertifiedKey issue(Identity identity, CertifiedKey authority) {
    try {
      KeyPair pair = newKeyPair();
      X509v3CertificateBuilder draft =
          draft(
                  authority.certificate().getSubjectX500Principal(),
                  new BigInteger(SERIAL_BITS, new SecureRandom()),
                  new X500Principal("CN=Leeway " + identity.role()),
                  pair)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(Extension.extendedKeyUsage, false, purposesOf(identity.role()))
              .addExtension(Extension.subjectAlternativeName, false, namesOf(identity))
              .addExtension(
                  Extension.authorityKeyIdentifier,
                  false,
                  new JcaX509ExtensionUtils()
                      .createAuthorityKeyIdentifier(authority.certificate().getPublicKey()));
      return new CertifiedKey(pair.getPrivate(), sign(draft, authority.key()));
    } catch (GeneralSecurityException | OperatorCreationException | IOException e) {
      throw new IllegalStateException("this JDK cannot make a P-256 certificate", e);
    }
  }

  /** Such a certificate has no role, and counts only together with its endorser's. */
  static CertifiedKey endorse(KeyPair pair, CertifiedKey endorser) {
    try {
      X500Principal issuer = endorser.certificate().getSubjectX500Principal();
      X509v3CertificateBuilder draft =
          draft(issuer, BigInteger.ONE, new X500Principal("CN=Leeway process"), pair);
      return new CertifiedKey(pair.getPrivate(), sign(draft, endorser.key()));
    } catch (GeneralSecurityException | OperatorCreationException | IOException e) {
      throw new IllegalStateException("this JDK cannot make a P-256 certificate", e);
    }
  }

  /**
   * A relay's certificate is for client authentication only, so that an ordinary TLS client never
   * accepts it from a server.
   */
  private static ExtendedKeyUsage purposesOf(Role role) {
    return role == Role.RELAY
        ? new ExtendedKeyUsage(KeyPurposeId.id_kp_clientAuth)
        : new ExtendedKeyUsage(
            new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth});
  }

  private static GeneralNames namesOf(Identity identity) {
    List<GeneralName> names = new ArrayList<>();
    names.add(new GeneralName(GeneralName.uniformResourceIdentifier, identity.uri()));
    for (String host : identity.hosts()) {
      boolean numeric = IPAddress.isValid(host);
      if (!numeric && !host.matches("(\\*\\.)?[A-Za-z0-9][A-Za-z0-9.-]*")) {
        throw new IllegalArgumentException(host + " is not a host's name or address; give no port");
      }
      names.add(new GeneralName(numeric ? GeneralName.iPAddress : GeneralName.dNSName, host));
    }
    return new GeneralNames(names.toArray(GeneralName[]::new));
  }

  private static X509v3CertificateBuilder draft(
      X500Principal issuer, BigInteger serial, X500Principal subject, KeyPair pair)
      throws GeneralSecurityException, IOException {
    Instant now = Instant.now();
    Date from = Date.from(now.minus(BACKDATING));
    Date until = Date.from(now.plus(LIFETIME));
    return new JcaX509v3CertificateBuilder(issuer, serial, from, until, subject, pair.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(pair.getPublic()));
  }

  private static X509Certificate sign(X509v3CertificateBuilder draft, PrivateKey key)
      throws GeneralSecurityException, OperatorCreationException {
    return new JcaX509CertificateConverter()
        .getCertificate(draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key)));
  }

  static KeyPair newKeyPair() {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      return generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK cannot make a P-256 key", e);
    }
  }
}
