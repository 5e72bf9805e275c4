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

class ExpiredCertificateTest {
  @TempDir Path dir;

  @Test
  @Timeout(60)
  void addingAnAuthorityBreaksNoConnection() throws Exception {
    KeyFolder folder = new KeyFolder(dir.resolve("keys"));
    Authority authority = Authority.initialise(folder, List.of("127.0.0.1"));
    Credentials judge = Credentials.open(folder.coordinator(), Role.COORDINATOR);
    Object edition = judge.edition();
    X509Certificate brief;
    PeerCertificate peer;
    // A busy machine may not get to the first review before the expiry.
    do {
      brief = reissue(judge.ownKey().certificate(), Instant.now().plusSeconds(2), folder);
      peer = judge.follow(brief);
    } while (!peer.review());
    Thread.sleep(2_100);
    assertThat(peer.review()).as("after the expiry").isTrue();

    authority.rotateCertificates(Rotation.ADD);
    while (judge.edition().equals(edition)) {
      Thread.sleep(50);
    }

    assertThat(peer.review()).as("after add").isTrue();
    assertThat(judge.stillTrusts(brief)).as("at the catalog after add").isTrue();
    assertThat(judge.follow(brief).review()).as("in a resumed session").isFalse();

    List<X509Certificate> both = judge.authorities();
    authority.rotateCertificates(Rotation.SWITCH);
    authority.rotateCertificates(Rotation.DROP);
    while (judge.authorities().size() == both.size()) {
      Thread.sleep(50);
    }

    assertThat(peer.review()).as("after drop").isFalse();
    assertThat(judge.stillTrusts(brief)).as("at the catalog after drop").isFalse();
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
