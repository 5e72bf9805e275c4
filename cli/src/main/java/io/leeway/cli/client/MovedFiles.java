package io.leeway.cli.client;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.leeway.cli.CommandFailure;
import io.leeway.cli.Exit;
import io.leeway.client.Query;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;

/**
 * Finds rule files that the cluster knows by a former path. To take such a file for a new one would
 * double each of its pages, and to take a new file for one would overwrite another team's rules.
 */
final class MovedFiles {
  private final List<String> own;

  /** The rules that the command's files have not put under their present names, by name. */
  private final Map<String, List<Rule>> newRules;

  private MovedFiles(RuleSet wanted, List<Query> registered) {
    this.own = wanted.fileNames();
    this.newRules = wanted.rules().stream().collect(groupingBy(Rule::name, HashMap::new, toList()));
    registered.stream()
        .filter(query -> own.contains(RulePlan.fileOf(query)))
        .collect(groupingBy(RulePlan::ruleNameOf))
        .forEach((name, put) -> newRules.computeIfPresent(name, (same, all) -> beyond(put, all)));
  }

  /**
   * Returns the present name of each renamed file, by its former name. Unless the user says so, a
   * file is renamed only if it has left its folder and all its rules are here, unchanged. Any other
   * close likeness is refused.
   */
  static Map<String, String> renamings(RuleSet wanted, List<Query> registered) {
    MovedFiles files = new MovedFiles(wanted, registered);
    Map<String, String> renamings = new HashMap<>();
    registered.stream()
        .filter(query -> !RulePlan.fileOf(query).isEmpty())
        .filter(query -> !files.own.contains(RulePlan.fileOf(query)))
        .collect(groupingBy(RulePlan::fileOf, TreeMap::new, toList()))
        .forEach(
            (other, queries) -> {
              if (wanted.flags().formerNames.contains(other)
                  || (!wanted.flags().isNotRenamed && files.wasRenamed(other, queries))) {
                renamings.put(other, files.heirOf(queries));
              }
            });
    return renamings;
  }

  /** Returns those of some namesakes that their queries do not account for. */
  private static List<Rule> beyond(List<Query> put, List<Rule> rules) {
    return rules.size() <= put.size()
        ? List.of()
        : rules.stream().filter(rule -> put.stream().noneMatch(rule::isWrittenAs)).toList();
  }

  private boolean wasRenamed(String other, List<Query> all) {
    if (!isPath(other) || !own.stream().allMatch(MovedFiles::isPath)) {
      return false;
    }
    Path path = Path.of(other);
    List<Query> queries = all.stream().filter(query -> !RuleSource.isDropped(query)).toList();
    long unchanged = count(queries, Rule::isWrittenAs);
    boolean sharesMostNames = 2 * count(queries, (rule, query) -> true) > queries.size();
    boolean isBeside = hasVanishedBeside(path);
    if (isBeside && unchanged > 0 && unchanged == queries.size()) {
      return true;
    }
    boolean mayBeRenamed =
        isBeside
            ? sharesMostNames || unchanged > 0
            : sharesMostNames
                && (unchanged > 0 || 2 * count(queries, Rule::readsTheSameAs) > queries.size())
                && Files.notExists(path);
    boolean mayHaveMoved =
        2 * count(queries, (rule, query) -> other.endsWith("/" + rule.file().getFileName()))
            > queries.size();
    if (mayBeRenamed || mayHaveMoved) {
      throw new CommandFailure(
          Exit.CONFLICT,
          "%1$s has put rules of these names. Nothing was changed. If that file is now one of these, add --renamed-from '%1$s' this once, or always apply it by itself with --name '%1$s'. If it is another, add --not-renamed this once"
              .formatted(other));
    }
    return false;
  }

  /** Returns the name of the file that has most of a former file's rules. */
  private String heirOf(List<Query> queries) {
    return Collections.max(
        own, comparingLong(file -> count(queries, (rule, query) -> rule.fileName().equals(file))));
  }

  /** Returns how many queries are like some new rule of their name. */
  private long count(List<Query> queries, BiPredicate<Rule, Query> isLike) {
    return queries.stream()
        .filter(
            query ->
                newRules.getOrDefault(RulePlan.ruleNameOf(query), List.of()).stream()
                    .anyMatch(rule -> isLike.test(rule, query)))
        .count();
  }

  private static boolean isPath(String name) {
    return name.startsWith("/");
  }

  private boolean hasVanishedBeside(Path other) {
    return Files.notExists(other)
        && own.stream()
            .map(Path::of)
            .anyMatch(
                it -> Files.exists(it) && it.resolveSibling(other.getFileName()).equals(other));
  }
}
