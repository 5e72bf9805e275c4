package io.leeway.security.authority;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.security.CertifiedKey;
import io.leeway.security.Credentials;
import io.leeway.security.PeerCertificate;
import io.leeway.security.Role;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class ExpiredCertificateTest {
  @TempDir Path dir;

  @Test
  @Timeout(60)
  @ExpectedToFail(
      value = "Bug 2516: adding an authority applies the expiry to open connections",
      withExceptions = AssertionError.class)
  void addingAnAuthorityBreaksNoConnection() throws Exception {
    KeyFolder folder = new KeyFolder(dir.resolve("keys"));
    Authority authority = Authority.initialise(folder, List.of("127.0.0.1"));
    Credentials judge = Credentials.open(folder.coordinator(), Role.COORDINATOR);
    Object edition = judge.edition();
    Instant expiry = Instant.now().plusSeconds(3);
    PeerCertificate peer = judge.follow(reissue(judge.ownKey().certificate(), expiry, folder));
    assertThat(peer.review()).as("before the expiry").isTrue();
    Thread.sleep(3_100);
    boolean wasTrusted = peer.review();

    authority.rotateCertificates(Rotation.ADD);
    while (judge.edition().equals(edition)) {
      Thread.sleep(50);
    }

    assertThat(peer.review()).as("after the step").isEqualTo(wasTrusted);
  }

  private static X509Certificate reissue(X509Certificate model, Instant expiry, KeyFolder folder)
      throws Exception {
    CertifiedKey issuer = CertifiedKey.parse(Files.readString(folder.authorityKey()));
    var draft =
        new JcaX509v3CertificateBuilder(
                issuer.certificate(),
                model.getSerialNumber(),
                model.getNotBefore(),
                Date.from(expiry),
                model.getSubjectX500Principal(),
                model.getPublicKey())
            .copyAndAddExtension(Extension.subjectAlternativeName, false, model);
    return new JcaX509CertificateConverter()
        .getCertificate(
            draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(issuer.key())));
  }
}
