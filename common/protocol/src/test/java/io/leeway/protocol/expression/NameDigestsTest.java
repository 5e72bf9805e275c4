package io.leeway.protocol.expression;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NameDigestsTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 600, 2_000, 2_700, 20_000})
  void anyListFitsHalfAReportAndLeavesNoNameOut(int count) {
    List<String> names = IntStream.range(0, count).mapToObj(n -> "job:m" + n).toList();

    List<String> words = NameDigests.wordsOf(names);

    assertThat(String.join("", words).length()).isLessThan(10_000);
    assertThat(names)
        .allMatch(name -> words.stream().anyMatch(word -> NameDigests.mayInclude(word, name)));
  }
}
