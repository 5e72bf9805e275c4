package io.leeway.server.http.question;

import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Some names, in order, and the reasons why there may be more. */
public record Words(SortedSet<String> names, List<String> warnings) {
  public static final Words NONE = of(Stream.empty());

  public static Words of(Stream<String> names, String... warnings) {
    return new Words(
        names.filter(name -> !name.isEmpty()).collect(Collectors.toCollection(TreeSet::new)),
        List.of(warnings));
  }

  public Words and(Words more) {
    return of(
        Stream.concat(names.stream(), more.names.stream()),
        Stream.concat(warnings.stream(), more.warnings.stream()).distinct().toArray(String[]::new));
  }
}
