package io.leeway.relay;

import io.leeway.link.Frame;
import io.leeway.link.InputFailures;
import io.leeway.protocol.datagram.FailingInputs;
import io.leeway.protocol.time.LivenessTimes;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Passes on which inputs the zone's agents name as failing. It sends nothing while none does. */
final class FailingInputLog {
  private record Heard(FailingInputs inputs, long atUs) {}

  private final Map<String, Heard> bySource = new TreeMap<>();
  private long dueAtUs = Long.MIN_VALUE;

  void onHeard(FailingInputs inputs, long nowUs) {
    if (bySource.size() < InputFailures.MAX_SOURCES || bySource.containsKey(inputs.source())) {
      bySource.put(inputs.source(), new Heard(inputs, nowUs));
    }
  }

  void poll(long nowUs, Consumer<Frame> owner) {
    if (!bySource.isEmpty() && nowUs >= dueAtUs) {
      dueAtUs = nowUs + LivenessTimes.FAILING_INPUTS_US;
      bySource.values().removeIf(it -> nowUs - it.atUs() > LivenessTimes.FAILING_INPUTS_KEPT_US);
      owner.accept(new InputFailures(bySource.values().stream().map(Heard::inputs).toList()));
    }
  }
}
