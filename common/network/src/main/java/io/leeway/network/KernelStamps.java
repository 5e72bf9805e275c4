package io.leeway.network;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.sun.jna.Native;
import com.sun.jna.Platform;
import java.nio.channels.DatagramChannel;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks Linux when it received the datagram that was last read, which Java cannot tell. */
final class KernelStamps {
  /** This stands for a stamp that cannot be had. */
  static final long NONE = Long.MIN_VALUE;

  private static final Logger LOG = LoggerFactory.getLogger(KernelStamps.class);
  private static final AtomicBoolean HAS_WARNED = new AtomicBoolean();
  private static final long SIOCGSTAMP = 0x8906;

  private static final class Libc {
    static {
      Native.register(Libc.class, Platform.C_LIBRARY_NAME);
    }

    static native int ioctl(int descriptor, long request, long[] timeval);
  }

  private KernelStamps() {}

  /** Returns a reader of a channel's stamps, which are microseconds of the kernel's wall clock. */
  static LongSupplier of(DatagramChannel channel) {
    try {
      if (Platform.isLinux() && Platform.is64Bit()) {
        int descriptor =
            (int) Class.forName("sun.nio.ch.SelChImpl").getMethod("getFDVal").invoke(channel);
        long[] timeval = new long[2];
        // The first request turns the stamps on.
        read(descriptor, timeval);
        return () -> read(descriptor, timeval);
      }
    } catch (ReflectiveOperationException | LinkageError e) {
      if (!HAS_WARNED.getAndSet(true)) {
        LOG.info(
            "Reports are timed as they are read, so a busy relay will ask for more of them again: {}",
            e.toString());
      }
    }
    return () -> NONE;
  }

  private static long read(int descriptor, long[] timeval) {
    return Libc.ioctl(descriptor, SIOCGSTAMP, timeval) == 0
        ? SECONDS.toMicros(timeval[0]) + timeval[1]
        : NONE;
  }
}
