package io.leeway.security;

import io.leeway.protocol.seal.Expiry;
import io.leeway.protocol.seal.Expiry.Key;
import io.leeway.protocol.seal.KeyRing;
import io.leeway.protocol.seal.SecretFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** When the keys in the folder of a catalog member, a coordinator or a relay expire. */
public final class Expiries {
  private Expiries() {}

  /** The supplier follows the files as they change, and never waits for a disk. */
  public static Supplier<List<Expiry>> watch(Path folder) throws IOException {
    List<Supplier<Expiry>> files = new ArrayList<>();
    files.add(watchCertificates(folder.resolve(Credentials.AUTHORITY_FILE), Key.AUTHORITY));
    files.add(watchCertificates(folder.resolve(Credentials.IDENTITY_FILE), Key.CERTIFICATE));
    Path zoneKey = folder.resolve(Credentials.ZONE_KEY_FILE);
    if (Files.exists(zoneKey)) {
      files.add(
          SecretFile.watch(
              zoneKey, text -> new Expiry(Key.ZONE_KEY, KeyRing.parse(text).inUse().expiresAt())));
    }
    return () -> files.stream().map(Supplier::get).toList();
  }

  /** A process without credentials has no keys. */
  public static Supplier<List<Expiry>> of(@Nullable Credentials credentials) throws IOException {
    return credentials == null ? List::of : watch(credentials.folder());
  }

  private static Supplier<Expiry> watchCertificates(Path pem, Key key) throws IOException {
    return SecretFile.watch(pem, text -> new Expiry(key, earliestIn(text)));
  }

  private static Instant earliestIn(String pem) {
    return Pem.certificates(pem).stream()
        .map(certificate -> certificate.getNotAfter().toInstant())
        .min(Comparator.naturalOrder())
        .orElseThrow(() -> new IllegalArgumentException("it holds no certificate"));
  }
}
