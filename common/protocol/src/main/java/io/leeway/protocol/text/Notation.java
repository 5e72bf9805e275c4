package io.leeway.protocol.text;

import io.leeway.protocol.chrony.ChronyMonitor;
import io.leeway.protocol.time.ClockError;
import java.math.BigDecimal;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads durations and addresses. A mistake is an {@link IllegalArgumentException}. */
public final class Notation {
  private static final Pattern DURATION = Pattern.compile("(\\d+(?:\\.\\d+)?)([a-z]+)");
  private static final Map<String, Duration> UNITS =
      Map.of(
          "us", Duration.ofNanos(1_000),
          "ms", Duration.ofMillis(1),
          "s", Duration.ofSeconds(1),
          "m", Duration.ofMinutes(1),
          "h", Duration.ofHours(1),
          "d", Duration.ofDays(1));
  private static final Pattern ADDRESS = Pattern.compile("(?:\\[([^]]+)]|([^:/\\s]+)):(\\d{1,5})");
  private static final int MAX_PORT = 65_535;

  private Notation() {}

  /**
   * Parses a duration, which is a promise, {@code chrony} for a measured error, or {@code none}.
   */
  public static ClockError clockError(String text) {
    if (text.equals("chrony")) {
      return ChronyMonitor.ofHost();
    } else if (text.equals("none")) {
      return ClockError.UNKNOWN;
    }
    try {
      return ClockError.declared(duration(text));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(e.getMessage() + "; or give chrony", e);
    }
  }

  /** A number and a unit, such as {@code 0.1ms} or {@code 2s}. Only zero needs no unit. */
  public static Duration duration(String text) {
    if (text.equals("0")) {
      return Duration.ZERO;
    }
    Matcher form = DURATION.matcher(text);
    Duration unit = form.matches() ? UNITS.get(form.group(2)) : null;
    if (unit == null) {
      throw new IllegalArgumentException(
          "'%s' is not a duration: give a number and us, ms, s, m, h or d, such as 0.1ms or 2s"
              .formatted(text));
    }
    try {
      BigDecimal nanos = new BigDecimal(form.group(1)).multiply(BigDecimal.valueOf(unit.toNanos()));
      return Duration.ofNanos(nanos.longValueExact());
    } catch (ArithmeticException e) {
      throw new IllegalArgumentException(
          "'%s' is out of range: give whole nanoseconds, and under 292 years".formatted(text));
    }
  }

  /** {@code host:port}, with an IPv6 address in square brackets. Looks no name up. */
  public static InetSocketAddress address(String text) {
    Matcher form = ADDRESS.matcher(text);
    if (!form.matches() || Integer.parseInt(form.group(3)) > MAX_PORT) {
      throw new IllegalArgumentException(
          "'%s' is not an address: give host:port, such as 127.0.0.1:7400".formatted(text));
    }
    String host = form.group(1) != null ? form.group(1) : form.group(2);
    return InetSocketAddress.createUnresolved(host, Integer.parseInt(form.group(3)));
  }

  /** Looks the host's name up. */
  public static InetSocketAddress resolve(InetSocketAddress address) {
    InetSocketAddress resolved = new InetSocketAddress(address.getHostString(), address.getPort());
    if (resolved.isUnresolved()) {
      throw new IllegalArgumentException(
          "cannot find the host '%s': check its spelling".formatted(address.getHostString()));
    }
    return resolved;
  }
}
