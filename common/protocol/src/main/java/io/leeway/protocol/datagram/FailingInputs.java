package io.leeway.protocol.datagram;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/**
 * An agent names the inputs that it cannot read in full. The names only tell an operator where to
 * look, and no answer depends on them.
 */
public record FailingInputs(String source, List<String> inputs) implements Datagram {
  private static final int MAX_INPUTS = 4;
  private static final int MAX_NAME_LENGTH = 100;

  /** Keeps only what fits a datagram, and is safe to print. */
  public FailingInputs {
    inputs =
        inputs.stream()
            .limit(MAX_INPUTS)
            .map(name -> name.substring(0, Math.min(name.length(), MAX_NAME_LENGTH)))
            .map(name -> name.replaceAll("[^ -~]", "?"))
            .toList();
  }

  @Override
  public void write(WireWriter out) {
    out.text(source).texts(inputs);
  }

  public static FailingInputs read(WireReader in) {
    return new FailingInputs(in.text(), in.texts());
  }
}
