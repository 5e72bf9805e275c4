package io.leeway.network;

import io.leeway.protocol.text.Notation;
import io.netty.util.NetUtil;
import java.net.BindException;
import java.net.InetSocketAddress;

/** Writes addresses as {@link Notation#address} reads them. */
public final class Addresses {
  private Addresses() {}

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
