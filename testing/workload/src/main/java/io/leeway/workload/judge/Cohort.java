package io.leeway.workload.judge;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** All that are ever members of a query, or of one of its groups. */
final class Cohort {
  /** The indexes of the servers that never change, ascending. They are members throughout. */
  final int[] steady;

  /** For each other server's index, those of its runs that belong here, in order. */
  final Map<Integer, List<Tenure>> changing = new LinkedHashMap<>();

  Cohort(int[] steady, List<Tenure> tenures) {
    this.steady = steady;
    for (Tenure tenure : tenures) {
      List<Tenure> own = changing.computeIfAbsent(tenure.source(), source -> new ArrayList<>(1));
      own.add(own.isEmpty() ? tenure : tenure.after(own.get(own.size() - 1)));
    }
  }

  boolean hasSteady(int source) {
    return Arrays.binarySearch(steady, source) >= 0;
  }

  boolean everHas(int source) {
    return hasSteady(source) || changing.containsKey(source);
  }

  /** Returns whether a server is steady, or has a run which passes the test. */
  boolean has(int source, Predicate<Tenure> test) {
    return hasSteady(source) || changing.getOrDefault(source, List.of()).stream().anyMatch(test);
  }

  Stream<Tenure> tenures() {
    return changing.values().stream().flatMap(List::stream);
  }

  /** Returns the steady servers, and those that have a run which passes the test. */
  IntStream sources(Predicate<Tenure> test) {
    return IntStream.concat(
        Arrays.stream(steady), tenures().filter(test).mapToInt(Tenure::source).distinct());
  }
}
