package io.leeway.daemon.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.leeway.fuzz.Target;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;

/** An agent's config is accepted, or refused as the user's mistake. It never looks like a bug. */
public final class ConfigTarget implements Target {
  private static final String EVERY_KEY =
      """
      id = "s1"
      relays = ["relay:7420", "[::1]:7420"]
      clock_error = "0.5ms"
      retire_on_stop = true
      interval = "1s"
      window = "5s"
      labels = { site = "ams" }
      [host]
      interfaces = ["eth0"]
      [nginx]
      status_url = "http://127.0.0.1/status"
      access_log = "access.log"
      [[prometheus]]
      url = "http://127.0.0.1:9100/metrics"
      gauges = { depth = 'queue_depth{queue="a"}' }
      rates.hits = "hits_total"
      [statsd]
      listen = "127.0.0.1:8125"
      max_silence = "1m"
      gauges = { sessions = "app.sessions" }
      [relay]
      zone = "ams"
      listen = "127.0.0.1:7420"
      coordinators = ["c1:7410"]
      """;

  private final ConfigFile reader =
      new ConfigFile(
          Path.of("nowhere"),
          address -> new InetSocketAddress(InetAddress.getLoopbackAddress(), address.getPort()));

  @Override
  public void accept(byte[] input) {
    try {
      reader.parse(new String(input, UTF_8));
    } catch (IllegalArgumentException refused) {
      // The command shows its message, and no stack trace.
    }
  }

  @Override
  public List<byte[]> seeds() {
    return List.of(EVERY_KEY.getBytes(UTF_8));
  }
}
