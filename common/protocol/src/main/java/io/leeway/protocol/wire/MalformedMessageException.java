package io.leeway.protocol.wire;

/** Bytes that are not a message of a supported protocol version. Decoders throw nothing else. */
public final class MalformedMessageException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public MalformedMessageException(String problem) {
    // No stack trace: anyone on the network can cause these, as fast as they can send.
    super(problem, null, false, false);
  }
}
