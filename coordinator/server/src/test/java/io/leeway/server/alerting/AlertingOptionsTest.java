package io.leeway.server.alerting;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AlertingOptionsTest {
  @ParameterizedTest
  @ValueSource(strings = {"/", "^", "?", "#", " "})
  void aPasswordThatIsNotEncodedIsRefusedWithoutBeingShown(String odd) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> optionsOf("http://me:SECRET" + odd + "SECRET@am:9093"))
        .withMessageContaining("percent-encode")
        .withMessageNotContaining("SECRET")
        .withNoCause();
  }

  @Test
  void anEncodedPasswordIsTaken() {
    assertThat(optionsOf("http://me:a%2Fb@am:9093/prefix").alertmanagers()).hasSize(1);
  }

  private static AlertingOptions optionsOf(String url) {
    return new AlertingOptions(List.of(AlertingOptions.parseUrl(url)), Map.of(), Duration.ZERO);
  }
}
