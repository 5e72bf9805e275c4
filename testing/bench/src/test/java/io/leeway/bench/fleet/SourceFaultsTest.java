package io.leeway.bench.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.workload.Fault;
import io.leeway.workload.Outline;
import io.leeway.workload.Selector;
import java.util.List;
import org.junit.jupiter.api.Test;

class SourceFaultsTest {
  @Test
  void onlyARestartThatWipesBringsANewMachine() {
    Fault restart = Fault.ofSources(2, 3, Fault.Kind.RESTART_SOURCES, Selector.EVERYONE);
    Fault replace =
        new Fault(10, 3, Fault.Kind.RESTART_SOURCES, Selector.EVERYONE, 0, 0, true, false);
    SourceFaults faults =
        new SourceFaults(
            List.of(restart, replace),
            new Timeline(0, new Outline("w", 200, 20, 0, List.of(), null)));

    assertThat(faults.replacementsBy(restart.endStep())).isZero();
    assertThat(faults.replacementsBy(replace.endStep())).isOne();
  }
}
