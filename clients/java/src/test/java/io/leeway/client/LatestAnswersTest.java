package io.leeway.client;

import static io.leeway.client.Answer.Status.BOUNDED;
import static io.leeway.client.Answer.Status.WIDENED;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.client.LatestAnswers.Held;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class LatestAnswersTest {
  private final LatestAnswers latest = new LatestAnswers(2);

  @Test
  void anInstantsAnswerIsUpgradedButNeverDowngraded() {
    latest.admit(held("q", 100, 1, WIDENED));

    assertThat(latest.admit(held("q", 100, 1, BOUNDED)).answer().status()).isEqualTo(BOUNDED);
    assertThat(latest.admit(held("q", 100, 1, WIDENED)).answer().status()).isEqualTo(BOUNDED);
  }

  @Test
  void aTighterBoundTakesTheLabelAwayFromTheSameInstant() {
    latest.admit(held("q", 100, 1, BOUNDED));

    assertThat(latest.admit(held("q", 100, 2, WIDENED)).answer().status()).isEqualTo(WIDENED);
    assertThat(latest.admit(held("q", 100, 1, BOUNDED)).answer().status()).isEqualTo(WIDENED);
  }

  @Property(tries = 200)
  void timestampsNeverGoBackEvenWithMoreQueriesThanRoom(@ForAll Random random) {
    Map<String, Long> seenUs = new HashMap<>();
    for (int i = 0; i < 50; i++) {
      String query = "q" + random.nextInt(4);
      Held arrived = held(query, i + random.nextInt(20), random.nextInt(2), BOUNDED);

      long timestampUs = latest.admit(arrived).at(random.nextInt(100)).answer().timestampUs();

      assertThat(timestampUs).isGreaterThanOrEqualTo(seenUs.getOrDefault(query, 0L));
      seenUs.put(query, timestampUs);
    }
  }

  @Test
  void anAlertThatIsDecidedLaterReplacesTheUnknownOneAndIsUnknownOnceItExpires()
      throws IOException {

    latest.admit(alert("unknown"));
    latest.admit(alert("firing"));

    Held held = latest.admit(alert("unknown"));

    assertThat(held.at(0).answer().alert()).isEqualTo(Alert.FIRING);
    assertThat(held.at(99).answer().alert()).isEqualTo(Alert.UNKNOWN);
  }

  private static Held alert(String state) throws IOException {
    String json = "{\"query\":\"q\",\"status\":\"bounded\",\"alert\":\"" + state + "\"}";
    return new Held(Json.read(json.getBytes(StandardCharsets.UTF_8), Answer.class), 30);
  }

  private static Held held(String query, long timestampUs, long revision, Answer.Status status) {
    long expiresUs = timestampUs + 30;
    return new Held(
        new Answer(
            query,
            revision,
            status,
            timestampUs,
            expiresUs,
            1.0,
            2.0,
            1.0,
            false,
            null,
            3,
            0,
            0,
            0,
            0,
            null,
            List.of(),
            null,
            null,
            null,
            List.of(),
            null,
            null,
            List.of(),
            List.of(),
            false,
            null),
        expiresUs);
  }
}
