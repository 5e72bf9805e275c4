package io.leeway.cli.client;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import io.leeway.cli.CommandFailure;
import io.leeway.cli.Exit;
import io.leeway.client.Query;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Finds rule files that the cluster knows by a former path. To take such a file for a new one would
 * double each of its pages, and would leave its old recording rules in force.
 */
final class MovedFiles {
  private MovedFiles() {}

  /**
   * Returns the former names of the files that were renamed within their folder. A file that may
   * have come from elsewhere is refused, since it may as well be another team's.
   */
  static Set<String> formerNames(RuleSet wanted, List<Query> registered) {
    Set<String> former = new HashSet<>();
    List<String> own = wanted.fileNames();
    if (!own.stream().allMatch(MovedFiles::isPath)) {
      return former;
    }
    registered.stream()
        .filter(query -> isPath(RulePlan.fileOf(query)) && !own.contains(RulePlan.fileOf(query)))
        .collect(groupingBy(RulePlan::fileOf, TreeMap::new, toList()))
        .forEach(
            (other, queries) -> {
              if (hasVanishedBeside(Path.of(other), own)
                  && queries.stream().anyMatch(query -> isUnchangedIn(wanted, query))
                  && hasMostOf(queries, wanted, rule -> true)) {
                former.add(other);
              } else if (hasMostOf(
                  queries, wanted, rule -> other.endsWith("/" + rule.file().getFileName()))) {
                throw new CommandFailure(
                    Exit.CONFLICT,
                    "%s has put rules of these names. If this is the same file, apply it by itself with --name '%s'. If it is another, give it a --name of its own"
                        .formatted(other, other));
              }
            });
    return former;
  }

  private static boolean isPath(String name) {
    return name.startsWith("/");
  }

  private static boolean hasVanishedBeside(Path other, List<String> own) {
    return Files.notExists(other)
        && own.stream()
            .map(Path::of)
            .anyMatch(
                it -> Files.exists(it) && it.resolveSibling(other.getFileName()).equals(other));
  }

  private static boolean hasMostOf(List<Query> queries, RuleSet wanted, Predicate<Rule> counts) {
    Set<String> names = wanted.rules().stream().filter(counts).map(Rule::name).collect(toSet());
    return 2 * queries.stream().map(RulePlan::ruleNameOf).filter(names::contains).count()
        > queries.size();
  }

  private static boolean isUnchangedIn(RuleSet wanted, Query query) {
    RuleSource source = RuleSource.of(query);
    return source != null
        && wanted.rules().stream()
            .filter(rule -> rule.labelsOfQuery().equals(query.labels()))
            .map(rule -> RuleTranslator.canonical(rule.expression()))
            .anyMatch(source.expr()::equals);
  }
}
