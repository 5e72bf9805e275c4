package io.leeway.link;

import io.leeway.model.membership.Pins;
import org.jspecify.annotations.Nullable;

/** One end of a connection. Frames other than {@link Stamp} arrive in order, until it breaks. */
public interface Link {
  /** Never blocks. A link that cannot keep up is broken rather than left to drop a frame. */
  void send(Frame frame);

  /** Closes it after what was sent. The listener is not told, and hears nothing more from it. */
  void close();

  /** Returns, at the dialling end, whether the other end has read the first frame and replied. */
  default boolean isAccepted() {
    return true;
  }

  /** Returns the pins in the other end's present certificate, or null if the link does not tell. */
  default @Nullable Pins pins() {
    return null;
  }

  /**
   * Returns the monotonic time by which the {@link Stamp} that is being delivered had arrived, or
   * {@link Long#MAX_VALUE} if the link does not tell.
   */
  default long stampArrivedAtUs() {
    return Long.MAX_VALUE;
  }

  /**
   * Goes on with a frame that the listener has put aside, as if it were being delivered now. So the
   * link skips it if it has ended, ends if the frame is refused, and charges its sender the time.
   *
   * @param spentUs the processor time that the frame has taken meanwhile
   */
  default void resume(long spentUs, Runnable handling) {
    handling.run();
  }

  /** Opens links. */
  interface Dialer {
    /** Returns at once. Frames wait for the connection; if it fails the listener is told later. */
    Link dial(String hostAndPort);
  }

  /** Hears from the links that a machine dialled or accepted. */
  interface Listener {
    /** A link that was accepted is first seen here. */
    void onFrame(Link link, Frame frame);

    void onClosed(Link link);
  }
}
