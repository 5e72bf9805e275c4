package io.leeway.link;

import io.leeway.protocol.wire.WireWriter;

/**
 * A frame whose fields have been written ahead, perhaps by another thread. It is sent as that frame
 * would be, and arrives as that frame.
 */
public final class EncodedFrame implements Frame {
  private final Frame frame;
  private final WireWriter fields = new WireWriter();

  public EncodedFrame(Frame frame) {
    this.frame = frame;
    frame.write(fields);
  }

  /** Returns the frame that any frame stands for. */
  public static Frame plain(Frame any) {
    return any instanceof EncodedFrame encoded ? encoded.frame : any;
  }

  @Override
  public void write(WireWriter out) {
    out.append(fields);
  }
}
