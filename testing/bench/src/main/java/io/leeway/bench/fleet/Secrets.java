package io.leeway.bench.fleet;

import io.leeway.client.LeewayClient;
import io.leeway.client.TlsTrust;
import io.leeway.protocol.join.JoinToken;
import io.leeway.protocol.seal.KeyRing;
import io.leeway.protocol.seal.SecretFile;
import io.leeway.protocol.seal.WholeFiles;
import io.leeway.security.Credentials;
import io.leeway.security.Identity;
import io.leeway.security.Role;
import io.leeway.security.authority.Authority;
import io.leeway.security.authority.KeyFolder;
import io.leeway.workload.Fleet;
import io.leeway.workload.Zone;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The keys of one run, from which every role takes its own; or none, in a run without security. */
public record Secrets(Optional<KeyFolder> folder) {
  public static final Secrets NONE = new Secrets(Optional.empty());

  private static final Duration TOKEN_LIFE = Duration.ofDays(7);

  public static Secrets in(Path folder) {
    return new Secrets(Optional.of(new KeyFolder(folder)));
  }

  /** Fills the folder, as {@code leeway init} would, with pins and a join token for each zone. */
  public void issue(List<String> hosts, Fleet fleet, List<Zone> zones) throws IOException {
    if (folder.isPresent()) {
      Authority authority = Authority.initialise(folder.get(), hosts);
      for (Zone zone : zones) {
        List<Identity.Pin> pins = new ArrayList<>();
        zone.pins(fleet)
            .forEach(
                (label, values) ->
                    values.forEach(value -> pins.add(new Identity.Pin(label, value))));
        authority.issueRelay(zone.name(), pins);
        JoinToken token =
            authority.issueJoinToken(zone.name(), Instant.now().plus(TOKEN_LIFE), null);
        Path file = joinToken(zone).orElseThrow();
        Files.createDirectories(file.getParent());
        WholeFiles.write(file, token.text());
      }
    }
  }

  public @Nullable Credentials ofRelay(Zone zone) throws IOException {
    return folder.isEmpty() ? null : Credentials.open(folder.get().relay(zone.name()), Role.RELAY);
  }

  /** The fleet derives each server's own key from its zone's, to be spared 60,000 files. */
  @Nullable Supplier<KeyRing> ofZone(Zone zone) throws IOException {
    return folder.isEmpty()
        ? null
        : SecretFile.watch(folder.get().zoneKey(zone.name()), KeyRing::parse);
  }

  /** Returns the file of the token with which a zone's new servers join. */
  Optional<Path> joinToken(Zone zone) {
    return folder.map(keys -> keys.root().resolve("join-tokens").resolve(zone.name()));
  }

  /** How a coordinator's URL begins. */
  public String scheme() {
    return folder.isEmpty() ? "http://" : "https://";
  }

  /** An administrator's client, with a socket thread of its own. */
  public LeewayClient.Builder client(List<URI> coordinators) {
    return client(coordinators, newHttpClient());
  }

  public LeewayClient.Builder client(List<URI> coordinators, HttpClient http) {
    try {
      String token = folder.isEmpty() ? "" : Files.readString(folder.get().adminToken());
      return LeewayClient.builder(coordinators).httpClient(http).token(token);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public HttpClient newHttpClient() {
    HttpClient.Builder http =
        HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).executor(Runnable::run);
    try {
      if (folder.isPresent()) {
        http.sslContext(TlsTrust.inAuthority(folder.get().authorityCertificate()));
      }
      return http.build();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
