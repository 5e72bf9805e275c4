package io.leeway.network;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.sun.jna.Native;
import com.sun.jna.Platform;
import com.sun.jna.Pointer;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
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

  private static final int CLOCK_REALTIME = 0;
  private static final int TFD_NONBLOCK_AND_CLOEXEC = 0x80800;
  private static final int TFD_TIMER_ABSTIME_AND_CANCEL_ON_SET = 3;
  private static final int EAGAIN = 11;

  /** This timer is never due, and the kernel cancels it whenever the wall clock is stepped. */
  private static final class StepTimer {
    private static final int DESCRIPTOR = open();
    private static final byte[] TICKS = new byte[Long.BYTES];
    private static long steps;

    private static int open() {
      int timer = Libc.timerfd_create(CLOCK_REALTIME, TFD_NONBLOCK_AND_CLOEXEC);
      long[] never = {0, 0, Long.MAX_VALUE, 0};
      int outcome = Libc.timerfd_settime(timer, TFD_TIMER_ABSTIME_AND_CANCEL_ON_SET, never, 0);
      return outcome == 0 ? timer : -1;
    }

    /** A timer that does not work shows a step every time, so that no stamp is believed. */
    static synchronized long count() {
      if (Libc.read(DESCRIPTOR, TICKS, TICKS.length) >= 0 || Native.getLastError() != EAGAIN) {
        steps++;
      }
      return steps;
    }
  }

  private static final class Libc {
    static {
      Native.register(Libc.class, Platform.C_LIBRARY_NAME);
    }

    static native int ioctl(int descriptor, long request, long timevalAddress);

    static native int timerfd_create(int clock, int flags);

    static native int timerfd_settime(int descriptor, int flags, long[] times, long oldAddress);

    static native long read(int descriptor, byte[] into, long length);
  }

  private KernelStamps() {}

  /** Returns a reader of a channel's stamps, which are microseconds of the kernel's wall clock. */
  static LongSupplier of(DatagramChannel channel) {
    try {
      if (Platform.isLinux() && Platform.is64Bit()) {
        int descriptor =
            (int) Class.forName("sun.nio.ch.SelChImpl").getMethod("getFDVal").invoke(channel);
        ByteBuffer timeval =
            ByteBuffer.allocateDirect(2 * Long.BYTES).order(ByteOrder.nativeOrder());
        long address = Pointer.nativeValue(Native.getDirectBufferPointer(timeval));
        // The first request turns the stamps on.
        read(descriptor, timeval, address);
        return () -> read(descriptor, timeval, address);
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

  /** Returns a number that grows with any step of the wall clock. Call it only after a stamp. */
  static long countSteps() {
    return StepTimer.count();
  }

  private static long read(int descriptor, ByteBuffer timeval, long address) {
    return Libc.ioctl(descriptor, SIOCGSTAMP, address) == 0
        ? SECONDS.toMicros(timeval.getLong(0)) + timeval.getLong(Long.BYTES)
        : NONE;
  }
}
