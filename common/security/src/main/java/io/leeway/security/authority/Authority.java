package io.leeway.security.authority;

import static java.util.stream.Collectors.joining;

import io.leeway.protocol.join.JoinToken;
import io.leeway.protocol.seal.Expiry;
import io.leeway.protocol.seal.KeyRing;
import io.leeway.protocol.seal.TokenNumber;
import io.leeway.protocol.seal.WholeFiles;
import io.leeway.security.Access;
import io.leeway.security.CertifiedKey;
import io.leeway.security.Credentials;
import io.leeway.security.Expiries;
import io.leeway.security.Identity;
import io.leeway.security.Pem;
import io.leeway.security.PinChange;
import io.leeway.security.Tokens;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Fills a {@link KeyFolder} and keeps it consistent. Any number may use a folder at once: each
 * change holds the folder's lock, and reads what it builds on while it does.
 */
public final class Authority {
  private final KeyFolder folder;

  private Authority(KeyFolder folder) {
    this.folder = folder;
  }

  /** Makes all that a catalog and coordinators on these hosts, and an administrator, need. */
  public static Authority initialise(KeyFolder folder, List<String> hosts) throws IOException {
    Authority authority = new Authority(folder);
    authority.change(() -> authority.found(hosts));
    return authority;
  }

  public static Authority open(KeyFolder folder) throws IOException {
    if (!Files.exists(folder.authorityKey())) {
      throw new IOException(folder.root() + " is not a folder that 'leeway init' made");
    }
    return new Authority(folder);
  }

  /**
   * Issues the catalog's certificate and the coordinators' again. They keep the names by which they
   * are called, but for these changes.
   */
  public List<Path> issueServers(List<String> added, List<String> removed) throws IOException {
    change(
        () -> {
          Set<String> hosts = new LinkedHashSet<>(hosts());
          for (String host : removed) {
            if (!hosts.remove(host)) {
              throw new IllegalArgumentException(host + " is not among the hosts " + hosts());
            }
          }
          hosts.addAll(added);
          writeServers(List.copyOf(hosts), generations());
        });
    return List.of(folder.catalog(), folder.coordinator());
  }

  /** Returns the names by which the catalog's members and the coordinators are called. */
  public List<String> hosts() throws IOException {
    return identityOf(folder.coordinator()).hosts();
  }

  /** Returns a zone's pins, which are none if it has not been made. */
  public List<Identity.Pin> pinsOf(String zone) throws IOException {
    return Files.exists(folder.relay(zone).resolve(Credentials.IDENTITY_FILE))
        ? identityOf(folder.relay(zone)).pins()
        : List.of();
  }

  public Path issueRelay(String zone, List<Identity.Pin> pins) throws IOException {
    return issueRelay(zone, new PinChange(pins, List.of()));
  }

  /** Issues the certificate of a zone's relays, and the zone's key if it has none yet. */
  public Path issueRelay(String zone, PinChange pinChange) throws IOException {
    change(
        () -> {
          List<Identity.Pin> pins = pinChange.applyTo(pinsOf(zone));
          if (!Files.exists(folder.zoneKey(zone))) {
            writeDurably(folder.zoneKey(zone), KeyRing.random().text());
          }
          issue(folder.relay(zone), Identity.relay(zone, pins), generations());
        });
    return folder.relay(zone);
  }

  public Path issueSource(String zone, String source) throws IOException {
    change(() -> writeSource(zone, source));
    return folder.sourceKey(zone, source);
  }

  /**
   * Makes a token with which servers get their keys from the zone's relays. It is kept nowhere.
   *
   * @param source the one id that it is for, or null for any that is not in use
   */
  public JoinToken issueJoinToken(String zone, Instant expiresAt, @Nullable String source)
      throws IOException {
    return JoinToken.issue(zoneKeys(zone), expiresAt, source);
  }

  /** Makes a token for at most so many servers. It is kept nowhere. */
  public JoinToken issueLimitedJoinToken(String zone, Instant expiresAt, int maxServers)
      throws IOException {
    return JoinToken.issueLimited(zoneKeys(zone), expiresAt, maxServers);
  }

  public boolean knowsJoinToken(String zone, JoinToken token) throws IOException {
    return token.isKnownTo(zoneKeys(zone));
  }

  /** Ends a join token and the keys that it fetched, and returns the file for the zone's relays. */
  public Path revokeJoinToken(String zone, TokenNumber token) throws IOException {
    change(() -> writeDurably(folder.zoneKey(zone), zoneKeys(zone).revoking(token).text()));
    return folder.zoneKey(zone);
  }

  /** Gives one source a new key, and returns the file that the zone's relays must be given. */
  public Path revokeSource(String zone, String source) throws IOException {
    change(
        () -> {
          writeDurably(folder.zoneKey(zone), zoneKeys(zone).revoking(source).text());
          if (Files.exists(folder.sourceKey(zone, source))) {
            writeSource(zone, source);
          }
        });
    return folder.zoneKey(zone);
  }

  /**
   * Gives a zone a new key with no time in which both work, so that no old key or token can be
   * exchanged for a new key. Returns the file that the zone's relays must be given.
   */
  public Path revokeZone(String zone) throws IOException {
    change(
        () -> {
          KeyRing before = zoneKeys(zone);
          int newest = before.keys().stream().mapToInt(KeyRing.Key::generation).max().orElseThrow();
          saveZoneKeys(
              zone, new KeyRing(List.of(KeyRing.Key.random(newest + 1)), before.revocations(), 0));
        });
    return folder.zoneKey(zone);
  }

  /** Of every certificate and zone key, by the part of the folder that has it. */
  public Map<Path, List<Expiry>> expiries() throws IOException {
    Map<Path, List<Expiry>> expiries = new LinkedHashMap<>();
    for (Path holder : holders()) {
      expiries.put(holder, Expiries.watch(holder).get());
    }
    return expiries;
  }

  /** Returns the token, which is kept nowhere. */
  public String issueToken(Tokens.Holder holder) throws IOException {
    String secret = Tokens.newSecret();
    change(() -> writeDurably(folder.tokens(), tokens().with(holder, secret).text()));
    return secret;
  }

  public void revokeToken(String name) throws IOException {
    change(() -> writeDurably(folder.tokens(), tokens().without(name).text()));
  }

  public Tokens tokens() throws IOException {
    return Tokens.parse(Files.readString(folder.tokens()));
  }

  /** Applies one step of a rotation to every certificate and every zone key. */
  public void rotateEverything(Rotation step) throws IOException {
    change(
        () -> {
          // Any key may refuse the step, so all of them take it before anything is written.
          List<CertifiedKey> generations = generationsAfter(step);
          Map<String, KeyRing> rings = new LinkedHashMap<>();
          for (String zone : folder.zones()) {
            boolean madeSinceTheFirstStep =
                step == Rotation.SWITCH && zoneKeys(zone).keys().size() == 1;
            if (!madeSinceTheFirstStep) {
              rings.put(zone, zoneKeysAfter(zone, step));
            }
          }
          saveCertificates(step, generations);
          for (Map.Entry<String, KeyRing> ring : rings.entrySet()) {
            saveZoneKeys(ring.getKey(), ring.getValue());
          }
        });
  }

  /** Applies one step of a rotation to a zone's key, and so to the key of each of its sources. */
  public void rotateZone(String zone, Rotation step) throws IOException {
    change(() -> saveZoneKeys(zone, zoneKeysAfter(zone, step)));
  }

  /** Applies one step of a rotation to the authority's own key, and so to every certificate. */
  public void rotateCertificates(Rotation step) throws IOException {
    change(() -> saveCertificates(step, generationsAfter(step)));
  }

  private void change(FolderLock.Change change) throws IOException {
    FolderLock.holding(folder, change);
  }

  private void found(List<String> hosts) throws IOException {
    if (Files.exists(folder.authorityKey())) {
      throw new IOException(
          folder.root() + " has a cluster's keys already: use 'leeway keys', or another folder");
    }
    List<CertifiedKey> generations = List.of(Certificates.newAuthority(1));
    writeServers(hosts, generations);
    String secret = Tokens.newSecret();
    Tokens tokens = Tokens.NONE.with(new Tokens.Holder("admin", Access.ADMIN), secret);
    writeDurably(folder.tokens(), tokens.text());
    writeDurably(folder.adminToken(), secret + "\n");
    save(generations);
  }

  private KeyRing zoneKeysAfter(String zone, Rotation step) throws IOException {
    KeyRing before = zoneKeys(zone);
    try {
      List<KeyRing.Key> keys =
          step.apply(before.keys(), KeyRing.Key::generation, KeyRing.Key::random);
      return before.withKeys(keys);
    } catch (IllegalArgumentException refused) {
      throw new IllegalArgumentException("in zone " + zone + ", " + refused.getMessage(), refused);
    }
  }

  private List<CertifiedKey> generationsAfter(Rotation step) throws IOException {
    return step.apply(generations(), Certificates::generationOf, Certificates::newAuthority);
  }

  private void saveCertificates(Rotation step, List<CertifiedKey> generations) throws IOException {
    save(generations);
    for (Path holder : holders()) {
      if (step == Rotation.SWITCH) {
        issue(holder, identityOf(holder), generations);
      } else {
        write(holder.resolve(Credentials.AUTHORITY_FILE), trusted(generations));
      }
    }
  }

  private static Identity identityOf(Path holder) throws IOException {
    String pem = Files.readString(holder.resolve(Credentials.IDENTITY_FILE));
    return Identity.of(CertifiedKey.parse(pem).certificate());
  }

  /** The authority's keys. The first is the one that signs new certificates. */
  private List<CertifiedKey> generations() throws IOException {
    return CertifiedKey.parseAll(Files.readString(folder.authorityKey()));
  }

  private List<Path> holders() throws IOException {
    List<Path> holders = new ArrayList<>(List.of(folder.catalog(), folder.coordinator()));
    folder.zones().forEach(zone -> holders.add(folder.relay(zone)));
    return holders;
  }

  private KeyRing zoneKeys(String zone) throws IOException {
    if (!Files.exists(folder.zoneKey(zone))) {
      throw new IOException("there is no zone " + zone + " yet: make it with 'leeway keys zone'");
    }
    return KeyRing.parse(Files.readString(folder.zoneKey(zone)));
  }

  private void saveZoneKeys(String zone, KeyRing keys) throws IOException {
    writeDurably(folder.zoneKey(zone), keys.text());
    for (String source : folder.sources(zone)) {
      writeSource(zone, source);
    }
  }

  private void writeSource(String zone, String source) throws IOException {
    write(folder.sourceKey(zone, source), zoneKeys(zone).forSource(source).text());
  }

  private void writeServers(List<String> hosts, List<CertifiedKey> generations) throws IOException {
    issue(folder.catalog(), Identity.catalog(hosts), generations);
    issue(folder.coordinator(), Identity.coordinator(hosts), generations);
  }

  private static void issue(Path holder, Identity identity, List<CertifiedKey> generations)
      throws IOException {
    CertifiedKey issued = Certificates.issue(identity, generations.get(0));
    write(holder.resolve(Credentials.AUTHORITY_FILE), trusted(generations));
    write(holder.resolve(Credentials.IDENTITY_FILE), issued.pem());
  }

  private void save(List<CertifiedKey> generations) throws IOException {
    writeDurably(
        folder.authorityKey(), generations.stream().map(CertifiedKey::pem).collect(joining()));
    write(folder.authorityCertificate(), trusted(generations));
  }

  private static String trusted(List<CertifiedKey> generations) {
    return generations.stream().map(key -> Pem.of(key.certificate())).collect(joining());
  }

  /** For what could not be made again from the other files, and so must outlast a loss of power. */
  private static void writeDurably(Path file, String text) throws IOException {
    WholeFiles.createParents(file);
    WholeFiles.writeDurably(file, text);
  }

  private static void write(Path file, String text) throws IOException {
    WholeFiles.createParents(file);
    WholeFiles.write(file, text);
  }
}
