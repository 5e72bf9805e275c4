package io.leeway.cli.client;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The rule files of one command, and their rules in order. */
record RuleSet(List<Path> files, List<Rule> rules, RuleFlags flags, boolean prunes) {
  static RuleSet read(List<Path> files, RuleFlags flags, boolean prunes) throws IOException {
    Set<Path> read = new HashSet<>();
    List<Rule> rules = new ArrayList<>();
    for (Path file : files) {
      if (read.add(file.toAbsolutePath().normalize())) {
        rules.addAll(RuleFile.read(file, flags));
      }
    }
    return new RuleSet(files, rules, flags, prunes);
  }

  /** Returns what the cluster knows the files by. */
  List<String> fileNames() {
    return files.stream().map(flags::nameOf).distinct().toList();
  }

  long countOf(String fileName) {
    return rules.stream().filter(rule -> rule.fileName().equals(fileName)).count();
  }

  List<Path> emptyFiles() {
    Set<Path> filled = new HashSet<>();
    rules.forEach(rule -> filled.add(rule.file().toAbsolutePath().normalize()));
    return files.stream()
        .filter(file -> !filled.contains(file.toAbsolutePath().normalize()))
        .toList();
  }
}
