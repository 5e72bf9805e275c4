package io.leeway.cli.client;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.cli.client.StubCoordinator.Run;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Two teams share names of rules and read each other's records. They edit, move and drop rules and
 * rename files at random, and one applies its files in the middle of the other's command.
 */
@Timeout(300)
class RandomAppliesTest {
  private static final int STEPS = 8;

  @TempDir Path dir;

  private Random random = new Random(0);
  private int serial;

  /** The mark tells a rule from all others. An edit gives it a new one. */
  private record Written(String kind, String name, String form, String tier, int mark) {
    String text() {
      return "  - {%s: '%s', expr: '%s', labels: {tier: %s}}\n"
          .formatted(kind, name, expression(), tier);
    }

    String expression() {
      return form + mark;
    }
  }

  private final class Team {
    private final Path folder;
    private final Map<Path, List<Written>> files = new TreeMap<>();
    private int bound = 1;

    Team(String name) throws IOException {
      folder = Files.createDirectory(dir.resolve(name));
      for (int count = 0; count < 2; count++) {
        files.put(newPath(), new ArrayList<>(List.of(newRule(), newRule())));
      }
    }

    void change() throws IOException {
      Path path = pick(List.copyOf(files.keySet()));
      List<Written> rules = files.getOrDefault(path, List.of());
      int place = random.nextInt(rules.size());
      Written old = rules.get(place);
      switch (random.nextInt(rules.size() > 1 ? 6 : 4)) {
        case 0 -> rules.add(newRule());
        case 1 ->
            rules.set(place, new Written(old.kind(), old.name(), old.form(), old.tier(), ++serial));
        case 2 -> bound++;
        case 3 -> {
          Files.deleteIfExists(path);
          files.remove(path);
          files.put(newPath(), rules);
        }
        case 4 -> rules.remove(place);
        default -> pick(List.copyOf(files.values())).add(rules.remove(place));
      }
      Collections.shuffle(rules, random);
    }

    /** Saves the files, and returns the arguments that apply them. */
    List<String> save() throws IOException {
      List<String> arguments = new ArrayList<>(List.of("--prune", "--within", bound + "%"));
      for (Map.Entry<Path, List<Written>> file : files.entrySet()) {
        String rules = file.getValue().stream().map(Written::text).collect(joining());
        Files.writeString(file.getKey(), "groups:\n- name: all\n  rules:\n" + rules);
        arguments.add(file.getKey().toString());
      }
      return arguments;
    }

    Stream<Written> rules() {
      return files.values().stream().flatMap(List::stream);
    }

    private Path newPath() {
      return folder.resolve(++serial + ".yml");
    }
  }

  static LongStream seeds() {
    LongStream ofBug2071 = LongStream.of(57, 59, 68);
    return LongStream.concat(
        ofBug2071, LongStream.rangeClosed(1, Long.getLong("applies.seeds", 12)));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theClusterEndsAsAfterOneApplyAndUnchangedRulesKeepTheirIds(long seed) throws IOException {
    random = new Random(new SplittableRandom(seed).nextLong());
    List<Team> teams = new ArrayList<>(List.of(new Team("one"), new Team("two")));
    StubCatalog cluster = new StubCatalog();
    Map<String, String> ids = new TreeMap<>();
    for (int step = 0; step < STEPS; step++) {
      for (Team team : teams) {
        team.change();
      }
      Collections.shuffle(teams, random);
      applyAtOnce(cluster, teams.get(0).save(), teams.get(1).save());

      Map<String, String> now = idsOf(teams.stream().flatMap(Team::rules).toList(), cluster);
      ids.keySet().retainAll(now.keySet());
      assertThat(now).containsAllEntriesOf(ids).hasSameSizeAs(cluster.queries);
      ids = now;
    }

    StubCatalog fresh = new StubCatalog();
    for (Team team : teams) {
      assertThat(fresh.apply(team.save()).exit()).isZero();
    }
    assertThat(contentOf(cluster)).isEqualTo(contentOf(fresh));
  }

  private void applyAtOnce(StubCatalog cluster, List<String> outer, List<String> inner) {
    List<Run> runs = new CopyOnWriteArrayList<>();
    AtomicInteger requestsLeft = new AtomicInteger(2 + random.nextInt(6));
    runs.add(
        cluster.apply(
            outer,
            () -> {
              if (requestsLeft.decrementAndGet() == 0) {
                runs.add(cluster.apply(inner));
              }
            }));
    if (requestsLeft.get() > 0) {
      runs.add(cluster.apply(inner));
    }
    assertThat(runs).hasSize(2).allMatch(run -> run.exit() == 0);
  }

  /** Returns the id of each rule, by its expression. Each must have exactly one. */
  private static Map<String, String> idsOf(List<Written> rules, StubCatalog cluster) {
    Map<String, String> ids = new TreeMap<>();
    for (Written rule : rules) {
      List<String> found =
          cluster.queries.values().stream()
              .filter(
                  it ->
                      it.at("/annotations/leeway_rule")
                          .asText()
                          .contains('"' + rule.expression() + '"'))
              .map(it -> it.path("id").asText())
              .toList();
      assertThat(found).as(rule.text()).hasSize(1);
      ids.put(rule.expression(), found.get(0));
    }
    return ids;
  }

  private static List<String> contentOf(StubCatalog cluster) {
    return cluster.queries.values().stream()
        .map(
            it ->
                "%s %s %s %s"
                    .formatted(
                        it.path("query"),
                        it.at("/labels/tier"),
                        it.at("/labels/alertname"),
                        it.path("annotations")))
        .sorted()
        .toList();
  }

  private Written newRule() {
    String tier = pick(List.of("x", "y"));
    String low = pick(List.of("low:a", "low_b"));
    return switch (random.nextInt(4)) {
      case 0 -> new Written("record", low, pick(List.of("m + ", "sum(m) + ")), tier, ++serial);
      case 1 -> new Written("record", "high:" + tier, "max(" + low + ") + ", tier, ++serial);
      default ->
          new Written(
              "alert",
              pick(List.of("Hot", "Down")),
              pick(List.of("m", low, "high:" + tier)) + " > ",
              tier,
              ++serial);
    };
  }

  private <T> T pick(List<T> some) {
    return some.get(random.nextInt(some.size()));
  }
}
