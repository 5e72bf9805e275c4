package io.leeway.cli.keys;

import io.leeway.cli.Exit;
import io.leeway.security.Identity.Pin;
import io.leeway.security.authority.Authority;
import io.leeway.security.authority.KeyFolder;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "init", description = "Make the keys and the configuration of a new cluster.")
public final class InitCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Parameters(paramLabel = "DIR", description = "Where to put them. Keep it safe, and back it up.")
  Path root;

  @Option(
      names = "--hosts",
      split = ",",
      paramLabel = "HOST",
      defaultValue = "127.0.0.1",
      description =
          "The 1, 3 or 5 machines that will each run a catalog member and a coordinator, named as"
              + " clients will name them. Default: ${DEFAULT-VALUE}.")
  List<String> hosts;

  @Option(
      names = "--zones",
      split = ",",
      paramLabel = "REGION/SITE",
      description =
          "Zones to make at once. Each is named for its site, and enrols only servers with those"
              + " labels. A plain name makes a zone with no pins. 'leeway keys zone' makes more.")
  List<String> places = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    KeyFolder folder = new KeyFolder(root.toAbsolutePath().normalize());
    StarterConfig config = new StarterConfig(folder, hosts);
    Map<String, List<Pin>> zones = pinsByZone();
    Authority authority = Authority.initialise(folder, hosts);
    PrintWriter out = spec.commandLine().getOut();
    out.printf(
        "Made %s. Give each machine only the parts named for it, at the same path.%n",
        folder.root());
    for (int number = 1; number <= hosts.size(); number++) {
      out.printf(
          "%nOn %s, with catalog/ and coordinator/%s:%n",
          hosts.get(number - 1), config.needsChrony() ? ", and with chronyd running" : "");
      out.printf("  leeway catalog --config %s --bootstrap%n", config.writeCatalog(number));
      out.printf("  leeway coordinator --config %s%n", config.writeCoordinator(number));
    }
    for (Map.Entry<String, List<Pin>> pinned : zones.entrySet()) {
      String zone = pinned.getKey();
      Path part = folder.root().relativize(authority.issueRelay(zone, pinned.getValue()));
      out.printf("%nOn two machines of zone %s, with %s/:%n", zone, part);
      out.printf("  leeway relay --config %s --id $(hostname)%n", config.writeRelay(zone));
      out.println(PinsNotice.of(zone, pinned.getValue()));
    }
    out.printf("%nTo make a token with which a zone's servers join:%n");
    out.printf("  leeway keys --dir %s join ZONE%n", folder.root());
    out.printf("%nTo administer the cluster:%n");
    out.printf("  export LEEWAY_SERVER=%s%n", config.all(StarterConfig.HTTP_PORT));
    out.printf("  export LEEWAY_CA=%s%n", folder.authorityCertificate());
    out.printf("  export LEEWAY_TOKEN=$(cat %s)%n", folder.adminToken());
    return Exit.OK.code();
  }

  private Map<String, List<Pin>> pinsByZone() {
    Map<String, List<Pin>> zones = new LinkedHashMap<>();
    for (String place : places) {
      if (!place.matches("([^/]+/)?[^/]+")) {
        throw new IllegalArgumentException("write a zone as REGION/SITE, not as " + place);
      }
      int slash = place.indexOf('/');
      String site = place.substring(slash + 1);
      List<Pin> pins =
          slash < 0
              ? List.of()
              : List.of(new Pin("region", place.substring(0, slash)), new Pin("site", site));
      if (zones.put(site, pins) != null) {
        throw new IllegalArgumentException("the zone " + site + " is given twice");
      }
    }
    return zones;
  }
}
