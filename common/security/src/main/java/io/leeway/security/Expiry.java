package io.leeway.security;

import io.leeway.protocol.seal.KeyRing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * When a key must have been rotated.
 *
 * @param key {@code authority}, {@code certificate} or {@code zone key}. The keys of a zone's
 *     servers expire with the zone's
 */
public record Expiry(String key, Instant at) {

  /** Reads the folder of a catalog member, a coordinator or a relay, as it is now. */
  public static List<Expiry> ofFolder(Path folder) throws IOException {
    List<Expiry> expiries = new ArrayList<>();
    expiries.add(new Expiry("authority", earliestIn(folder.resolve(Credentials.AUTHORITY_FILE))));
    expiries.add(new Expiry("certificate", earliestIn(folder.resolve(Credentials.IDENTITY_FILE))));
    Path zoneKey = folder.resolve(Credentials.ZONE_KEY_FILE);
    if (Files.exists(zoneKey)) {
      KeyRing keys = KeyRing.parse(Files.readString(zoneKey));
      expiries.add(new Expiry("zone key", keys.inUse().expiresAt()));
    }
    return expiries;
  }

  private static Instant earliestIn(Path pem) throws IOException {
    return Pem.certificates(Files.readString(pem)).stream()
        .map(X509Certificate::getNotAfter)
        .min(Comparator.naturalOrder())
        .orElseThrow()
        .toInstant();
  }
}
