package io.leeway.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RouteTest {
  @Test
  void aDoubtInALargeClusterNamesOneOtherCoordinatorAtATimeAndEachInTurn() {
    List<String> all = List.of("a", "b", "c", "d", "e", "f");
    Route route = new Route(1, "a", "a", "b", List.of(), all);

    List<Route> turns = LongStream.range(-3, 3).mapToObj(route::inDoubt).toList();

    assertThat(turns).allMatch(told -> told.isInDoubt() && told.candidates().size() == 2);
    assertThat(turns).flatMap(Route::candidates).containsAll(all);
  }
}
