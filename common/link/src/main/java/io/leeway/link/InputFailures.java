package io.leeway.link;

import io.leeway.protocol.datagram.FailingInputs;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/** The inputs that a zone's agents have lately named as failing. It replaces the list before. */
public record InputFailures(List<FailingInputs> sources) implements Frame {
  public static final int MAX_SOURCES = 100;

  @Override
  public void write(WireWriter out) {
    out.list(sources, FailingInputs::write);
  }

  static InputFailures read(WireReader in) {
    List<FailingInputs> sources = in.list(FailingInputs::read);
    WireReader.require(
        sources.size() <= MAX_SOURCES
            && sources.stream().allMatch(it -> it.source().length() <= RelayHello.MAX_NAME_LENGTH),
        "a list of failing inputs is too large");
    return new InputFailures(sources);
  }
}
