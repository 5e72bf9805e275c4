package io.leeway.server.http.request;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DamagedBodyTest {
  record Group(Map<String, String> labels) {}

  @Test
  void theRefusalNamesTheFieldAtFault() {
    byte[] body = "[{\"labels\": {}}, {\"labels\": \"team:a\"}]".getBytes(UTF_8);
    assertThatThrownBy(() -> Json.read(new ByteArrayInputStream(body), Group[].class))
        .hasMessageContaining("damaged at /1/labels");
  }
}
