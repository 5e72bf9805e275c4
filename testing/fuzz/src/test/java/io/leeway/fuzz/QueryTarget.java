package io.leeway.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.leeway.catalog.state.Command;
import io.leeway.model.query.Query;
import io.leeway.model.query.QuerySyntaxException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;

/**
 * Text is either refused as a query, or reaches every reader of the log as the same query. One that
 * a coordinator accepted and the others could not read would stop them all, at every start.
 */
final class QueryTarget implements Target {
  @Override
  public void accept(byte[] input) {
    // JSON can spell half of a surrogate pair, and UTF-8 cannot, so a backquote stands for one.
    String text = new String(input, UTF_8).replace('`', '\ud800');
    Command put;
    try {
      put = new Command.PutQuery("q", Query.parse(text));
    } catch (QuerySyntaxException refused) {
      return;
    }
    Command read = Command.WIRE.decode(ByteBuffer.wrap(Command.WIRE.encode(put)));
    if (!read.equals(put)) {
      throw new AssertionError(put + " is read from the log as " + read);
    }
  }

  @Override
  public List<byte[]> seeds() {
    Stream<String> spellings =
        Stream.of(
            "avg(a{b!='c\\'', d=~\"(?i)(x|y{2,3})+[^z]\\d\\pL\", e!~\"p|q\\.r\",}) width 1e-3 or 2.5%",
            "quantile(0.999, a:b) within 1e20 every 0.25s");
    return Stream.concat(SmallCluster.QUERIES.stream(), spellings)
        .map(text -> text.getBytes(UTF_8))
        .toList();
  }
}
