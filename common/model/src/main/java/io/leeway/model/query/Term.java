package io.leeway.model.query;

import io.leeway.model.reduction.Reduction;
import io.leeway.protocol.seal.Sha256;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A reduction of one metric over some sources: the work that queries with any bound can share. */
public record Term(Reduction reduction, String metric, Selector selector) {
  /** The term's name between coordinators, which each can work out without asking another. */
  public long key() {
    byte[] text = toString().getBytes(StandardCharsets.UTF_8);
    return ByteBuffer.wrap(Sha256.of(text)).getLong();
  }

  Term ofGroup(Map<String, String> labels) {
    List<Matcher> matchers = new ArrayList<>(selector.matchers());
    labels.forEach(
        (name, value) -> matchers.add(new Matcher(name, Matcher.Operator.EQUALS, value)));
    return new Term(reduction, metric, new Selector(matchers));
  }

  String series() {
    return metric + selector;
  }

  @Override
  public String toString() {
    return reduction.spell(series());
  }
}
