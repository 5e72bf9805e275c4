package io.leeway.server.net;

import io.leeway.protocol.text.Notation;
import io.netty.util.NetUtil;
import java.net.BindException;
import java.net.InetSocketAddress;

/** Addresses as {@code host:port}, with an IPv6 address in square brackets. */
public final class Addresses {
  private Addresses() {}

  /** Looks no name up. */
  public static InetSocketAddress parse(String hostAndPort) {
    return Notation.address(hostAndPort);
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
