package io.leeway.bench.local;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** Builds a {@code leeway} command line, spelling each value as the command reads it. */
public final class Arguments {
  private final List<String> everyLife;
  private final List<String> firstLifeOnly = new ArrayList<>();

  public Arguments(String... command) {
    everyLife = new ArrayList<>(List.of(command));
  }

  public Arguments with(String option, Object value) {
    everyLife.add(option + "=" + spell(value));
    return this;
  }

  /** Adds the option if there is a value for it. */
  public Arguments with(String option, Optional<?> value) {
    return value.isPresent() ? with(option, (Object) value.get()) : this;
  }

  /** Adds the clock error of relays or agents. */
  public Arguments withFleetClock(ClockErrors errors) {
    with("--relay-clock-error", errors.relays());
    return errors.agents().isPresent()
        ? with("--clock-error", errors.agents())
        : with("--undeclared-clocks", true);
  }

  /** Adds a flag that is left out when the process is restarted. */
  Arguments atFirst(String flag) {
    firstLifeOnly.add(flag);
    return this;
  }

  List<String> everyLife() {
    return everyLife;
  }

  List<String> firstLifeOnly() {
    return firstLifeOnly;
  }

  private static String spell(Object value) {
    if (value instanceof List<?> list) {
      return list.stream().map(Arguments::spell).collect(Collectors.joining(","));
    }
    if (value instanceof InetSocketAddress address) {
      return address.getHostString() + ":" + address.getPort();
    }
    return value instanceof Duration duration
        ? MICROSECONDS.convert(duration) + "us"
        : value.toString();
  }
}
