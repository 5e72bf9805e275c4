package io.leeway.server.net;

import io.netty.util.NetUtil;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Addresses as {@code host:port}, with an IPv6 address in square brackets. */
public final class Addresses {
  private static final Pattern FORM = Pattern.compile("(?:\\[([^]]+)]|([^:/\\s]+)):(\\d{1,5})");

  private Addresses() {}

  /** Looks no name up. */
  public static InetSocketAddress parse(String hostAndPort) {
    Matcher form = FORM.matcher(hostAndPort);
    if (!form.matches()) {
      throw new IllegalArgumentException(
          "'%s' is not an address: give host:port, such as 127.0.0.1:7400".formatted(hostAndPort));
    }
    String host = form.group(1) != null ? form.group(1) : form.group(2);
    return InetSocketAddress.createUnresolved(host, Integer.parseInt(form.group(3)));
  }

  public static String format(InetSocketAddress address) {
    return NetUtil.toSocketAddressString(address.getHostString(), address.getPort());
  }

  /** Names the port and what it was for, which the operating system's message does not. */
  public static BindException cannotListen(
      String forWhom, InetSocketAddress address, Throwable cause) {
    BindException failure =
        new BindException(
            "cannot listen for %s on %s: %s"
                .formatted(forWhom, format(address), cause.getMessage()));
    failure.initCause(cause);
    return failure;
  }
}
