package io.leeway.cli.keys;

import io.leeway.cli.Table;
import io.leeway.protocol.join.JoinToken;
import io.leeway.protocol.seal.TokenNumber;
import io.leeway.security.Access;
import io.leeway.security.Identity.Pin;
import io.leeway.security.PinChange;
import io.leeway.security.Tokens;
import io.leeway.security.authority.Authority;
import io.leeway.security.authority.KeyFolder;
import io.leeway.security.authority.Rotation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.Spec;

@Command(
    name = "keys",
    description = "Issue, revoke and rotate keys and tokens, in the folder of 'leeway init'.",
    footer = {
      "",
      "These change only that folder. Copy what changed to the machines that hold it: they take it up within two seconds, without a restart."
    })
public final class KeysCommand {
  @Spec CommandSpec spec;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      defaultValue = "${env:LEEWAY_KEYS:-.}",
      scope = ScopeType.INHERIT,
      description = "The folder. Default: LEEWAY_KEYS from the environment, or else this one.")
  Path root;

  @Command(
      description =
          "Make the folder for a zone's relays, or change its pins, and print where it is. A label"
              + " that is not named keeps its pins.")
  void zone(
      @Parameters(paramLabel = "ZONE") String zone,
      @Option(
              names = "--region",
              paramLabel = "REGION",
              description = "Enrol only sources with this label region.")
          @Nullable String region,
      @Option(
              names = "--site",
              paramLabel = "SITE",
              split = ",",
              description = "Enrol only sources whose label site is one of these.")
          @Nullable List<String> sites,
      @Option(
              names = "--label",
              paramLabel = "NAME=VALUE",
              description =
                  "Enrol only sources with this label. Repeat it for other labels, or for other values of the same one.")
          @Nullable List<String> labels,
      @Option(
              names = "--unpin",
              paramLabel = "NAME",
              description = "Let this label have any value again.")
          @Nullable List<String> unpinned,
      // This keeps a stolen relay from working out fleet-wide results. It is off by default because
      // the zone then sends more reports, and no notices. Turn it on for a site whose machines
      // others
      // can reach. See journal/untrusted-zones.md.
      @Option(
              names = "--untrusted",
              arity = "0..1",
              fallbackValue = "true",
              paramLabel = "true|false",
              description =
                  "Tell its relays nothing of other zones' values. It then sends more reports, and"
                      + " makes no estimates or notices.")
          @Nullable Boolean isUntrusted)
      throws IOException {
    List<Pin> pins = new ArrayList<>();
    List<String> freed = new ArrayList<>(orNone(unpinned));
    Stream.ofNullable(region).forEach(value -> pins.add(new Pin("region", value)));
    orNone(sites).forEach(value -> pins.add(new Pin("site", value)));
    orNone(labels).forEach(label -> pins.add(Pin.parse(label)));
    Authority authority = authority();
    List<Pin> lost = new ArrayList<>(authority.pinsOf(zone));
    if (Boolean.TRUE.equals(isUntrusted)) {
      pins.add(Pin.UNTRUSTED);
    } else if (isUntrusted != null && lost.remove(Pin.UNTRUSTED)) {
      freed.add(Pin.UNTRUSTED.label());
    }
    print(authority.issueRelay(zone, new PinChange(pins, freed)));
    List<Pin> present = authority.pinsOf(zone);
    lost.removeAll(present);
    lost.forEach(pin -> note("The pin " + pin + " is gone."));
    note(PinsNotice.of(zone, present));
  }

  @Command(
      description =
          "Make a join token, and print it. With it a server gets its own key from the zone's"
              + " relays, which need not be told of the token.")
  void join(
      @Parameters(paramLabel = "ZONE") String zone,
      @Option(
              names = "--valid-for",
              paramLabel = "DURATION",
              defaultValue = "1h",
              description = "How long servers can join with it. Default: ${DEFAULT-VALUE}.")
          Duration lifetime,
      @Option(
              names = "--id",
              paramLabel = "ID",
              description =
                  "Only for this server, which may be enrolled already and have lost its key."
                      + " Default: for any server whose id is not in use.")
          @Nullable String id,
      // This bounds what a stolen token can do. It is off by default because a real server beyond
      // the limit is in no answer. Give it wherever the number is known. See
      // journal/join-tokens.md.
      @Option(
              names = "--max-servers",
              paramLabel = "N",
              description = "Only for the first so many ids that use it. Default: any number.")
          @Nullable Integer maxServers)
      throws IOException {
    if (id != null && maxServers != null) {
      throw new IllegalArgumentException("give --id or --max-servers, and not both");
    }
    Instant expiresAt = Instant.now().plus(lifetime);
    JoinToken token =
        maxServers == null
            ? authority().issueJoinToken(zone, expiresAt, id)
            : authority().issueLimitedJoinToken(zone, expiresAt, maxServers);
    print(token.text());
    if (id == null) {
      note(
          "Its number, which 'leeway keys revoke-join' takes, is " + token.claims().number() + ".");
    }
  }

  @Command(
      name = "revoke-join",
      description = "Revoke one join token, and the key of every server that it has admitted.")
  void revokeJoin(
      @Parameters(paramLabel = "ZONE") String zone,
      @Parameters(
              paramLabel = "TOKEN",
              description = "The token, or its number as 'keys join' and the relays' logs give it.")
          String token)
      throws IOException {
    TokenNumber number =
        token.startsWith("leeway_") ? numberOf(token, zone) : TokenNumber.parse(token);
    print("Copy " + authority().revokeJoinToken(zone, number) + " to the zone's relays.");
    print(
        "Its servers then go missing. 'leeway source list --join-token "
            + number
            + "' names them.");
    print("Give each real one a token from 'leeway keys join --id', and retire the others.");
  }

  private TokenNumber numberOf(String text, String zone) throws IOException {
    JoinToken token = JoinToken.parse(text);
    JoinToken.Claims claims = token.claims();
    if (claims.source() != null) {
      throw new IllegalArgumentException(
          "that token is for " + claims.source() + " alone: use 'leeway keys revoke-source'");
    } else if (!authority().knowsJoinToken(zone, token)) {
      throw new IllegalArgumentException(
          "no present key of %s made that token. Check the zone, or if its keys have been replaced since, give the token's number, %s"
              .formatted(zone, claims.number()));
    }
    return claims.number();
  }

  @Command(name = "revoke-source", description = "Revoke one server's key, and no other.")
  void revokeSource(
      @Parameters(paramLabel = "ZONE") String zone, @Parameters(paramLabel = "ID") String id)
      throws IOException {
    print("Copy " + authority().revokeSource(zone, id) + " to the zone's relays.");
    print("The real server then needs a token from 'leeway keys join --id', or a new key file.");
  }

  @Command(
      name = "revoke-zone",
      description = "Revoke every server's key and every join token of a zone at once.")
  void revokeZone(@Parameters(paramLabel = "ZONE") String zone) throws IOException {
    Path file = authority().revokeZone(zone);
    print("First give each real server a token from 'leeway keys join --id'.");
    print("Then copy " + file + " to the zone's relays. A server without a token goes missing.");
  }

  @Command(description = "List when each certificate and zone key expires.")
  void expiry() throws IOException {
    Table table = new Table("FOLDER", "KEY", "EXPIRES");
    authority()
        .expiries()
        .forEach(
            (part, expiries) ->
                expiries.forEach(
                    one ->
                        table.row(
                            root.relativize(part).toString(), one.key(), one.at().toString())));
    print(table);
  }

  @Command(description = "Make a key file for each of these servers, and print where they are.")
  void source(
      @Parameters(paramLabel = "ZONE") String zone,
      @Parameters(paramLabel = "ID", arity = "1..*") List<String> ids)
      throws IOException {
    Authority authority = authority();
    for (String id : ids) {
      print(authority.issueSource(zone, id));
    }
  }

  @Command(
      description =
          "Issue the catalog's and the coordinators' certificates again, for these hosts too.")
  void hosts(
      @Parameters(paramLabel = "HOST", arity = "0..*") @Nullable List<String> added,
      @Option(names = "--remove", paramLabel = "HOST", description = "Take this host out of them.")
          @Nullable List<String> removed)
      throws IOException {
    Authority authority = authority();
    authority.issueServers(orNone(added), orNone(removed)).forEach(this::print);
    note("They are for " + String.join(", ", authority.hosts()) + ".");
  }

  @Command(description = "Make an API token, and print it. It cannot be shown again.")
  void token(
      @Parameters(paramLabel = "NAME") String name,
      @Parameters(paramLabel = "ROLE", description = "read, write, deploy or admin.") Access role)
      throws IOException {
    print(authority().issueToken(new Tokens.Holder(name, role)));
  }

  @Command(description = "List the API tokens' names and roles.")
  void tokens() throws IOException {
    authority().tokens().holders().forEach(holder -> print(holder.name() + " " + holder.access()));
  }

  @Command(description = "Revoke an API token.")
  void revoke(@Parameters(paramLabel = "NAME") String name) throws IOException {
    authority().revokeToken(name);
  }

  @Command(
      description =
          "Take one of the three steps that replace keys while the cluster runs. After each, copy"
              + " the files to every machine that holds them, in any order, before the next.")
  void rotate(
      @Parameters(paramLabel = "STEP", description = "add, then switch, then drop.") Rotation step,
      @Option(
              names = "--zone",
              paramLabel = "ZONE",
              description =
                  "Only the keys of this zone and its servers. Default: those of every zone, and"
                      + " every certificate.")
          @Nullable String zone)
      throws IOException {
    if (zone == null) {
      authority().rotateEverything(step);
    } else {
      authority().rotateZone(zone, step);
    }
    String holders =
        zone == null ? "every machine and client, except the servers" : "the zone's relays";
    String next =
        switch (step) {
          case ADD -> "Servers renew their own keys. Wait 10 minutes, and take the step 'switch'.";
          case SWITCH -> "Wait 10 minutes, and take the step 'drop'.";
          case DROP -> "The old keys are then refused.";
        };
    print("Copy the files to " + holders + ". " + next);
  }

  private Authority authority() throws IOException {
    return Authority.open(new KeyFolder(root));
  }

  private void print(Object line) {
    spec.commandLine().getOut().println(line);
  }

  /** Tells the operator something, apart from the output that a script reads. */
  private void note(String line) {
    spec.commandLine().getErr().println(line);
  }

  private static List<String> orNone(@Nullable List<String> given) {
    return Objects.requireNonNullElse(given, List.of());
  }
}
