package io.leeway.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.bench.local.ProcessRole;
import java.util.List;
import org.junit.jupiter.api.Test;

class UsageTest {
  @Test
  void centralCoresCountRelaysAndTheCatalogButNotTheLoad() {
    List<Usage> roles =
        List.of(
            new Usage(ProcessRole.CATALOG, 3, 1, 1, 0, 0, 0, 0),
            new Usage(ProcessRole.COORDINATORS, 4, 2, 1, 0, 0, 0, 0),
            new Usage(ProcessRole.RELAYS, 4, 4, 1, 0, 0, 0, 0),
            new Usage(ProcessRole.LONE_RELAYS, 2, 32, 1, 0, 0, 0, 0),
            new Usage(ProcessRole.FLEET, 4, 8, 1, 0, 0, 0, 0),
            new Usage(ProcessRole.CLIENTS, 1, 16, 1, 0, 0, 0, 0));

    assertThat(Usage.centralCores(roles)).isEqualTo(39);
  }
}
