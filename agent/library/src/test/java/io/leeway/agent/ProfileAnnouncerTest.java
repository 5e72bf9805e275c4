package io.leeway.agent;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.datagram.ProfilePart;
import io.leeway.protocol.datagram.ProfileRequest;
import io.leeway.protocol.profile.Job;
import io.leeway.protocol.profile.LabelValues;
import io.leeway.protocol.profile.NameList;
import io.leeway.protocol.profile.Profile;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bug 2030. A server's metrics, labels and values change at random. */
class ProfileAnnouncerTest {
  private static final InetSocketAddress RELAY = InetSocketAddress.createUnresolved("relay", 1);
  private static final List<String> METRICS = List.of("lag", "requests", "errors");
  private static final List<String> LABELS = List.of("app", "code");
  private static final List<String> VALUES = List.of("", "a", "b", "c");

  private final ProfileAnnouncer announcer = new ProfileAnnouncer("server");

  /** By metric, the values of each label that some of its series have. */
  private final Map<String, Map<String, Set<String>>> series = new TreeMap<>();

  private Profile told = Profile.EMPTY;

  @ParameterizedTest
  @ValueSource(ints = {1, 5, 40, 150})
  void theRelaysProfileNeverRulesOutAValueAndIsExactOnceAllHasSettled(int beatsPerChange) {
    SplittableRandom random = new SplittableRandom(beatsPerChange);
    for (int change = 0; change < 300; ) {
      if (random.nextInt(beatsPerChange) == 0) {
        change(random);
        change++;
      }
      beat();
      series.forEach((metric, byLabel) -> LABELS.forEach(label -> assertAllowed(metric, label)));
    }

    for (int beat = 0; beat < 200; beat++) {
      beat();
    }
    assertThat(told).isEqualTo(profile());
  }

  private void change(SplittableRandom random) {
    String metric = METRICS.get(random.nextInt(METRICS.size()));
    String label = LABELS.get(random.nextInt(LABELS.size()));
    Set<String> values = new TreeSet<>(VALUES);
    values.removeIf(any -> random.nextBoolean());
    Map<String, Set<String>> byLabel = series.computeIfAbsent(metric, first -> new TreeMap<>());
    if (random.nextInt(10) == 0) {
      series.remove(metric);
    } else if (values.stream().allMatch(String::isEmpty)) {
      byLabel.remove(label);
    } else {
      byLabel.put(label, values);
    }
  }

  private void beat() {
    ProfilePart part = announcer.onBeat(profile(), 1, RELAY);
    if (part != null) {
      told = part.bytes().decode(Profile::read);
      assertThat(announcer.onRequest(RELAY, new ProfileRequest("server", part.key(), 1))).isNull();
    }
  }

  private Profile profile() {
    List<LabelValues> lists = new ArrayList<>();
    series.forEach(
        (metric, byLabel) ->
            byLabel.forEach(
                (label, values) ->
                    lists.add(LabelValues.of(label, values, NameList.of(List.of(metric))))));
    return Profile.of(
        List.of(new Job(new TreeMap<>(), NameList.of(series.keySet()), false, lists)));
  }

  private void assertAllowed(String metric, String label) {
    Set<String> listed = told.jobs().get(0).valuesOf(metric, label);
    if (listed != null) {
      assertThat(listed.isEmpty() ? Set.of("") : listed)
          .containsAll(requireNonNull(series.get(metric)).getOrDefault(label, Set.of("")));
    }
  }
}
