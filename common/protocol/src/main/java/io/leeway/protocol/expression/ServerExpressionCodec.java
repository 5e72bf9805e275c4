package io.leeway.protocol.expression;

import io.leeway.protocol.expression.Matching.Cardinality;
import io.leeway.protocol.wire.MalformedMessageException;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.stream.Stream;

/**
 * The wire form of a server expression: a length, and then each part as one byte for its kind and
 * its fields in their declared order. Durations are in milliseconds. Equal expressions have equal
 * bytes.
 */
public final class ServerExpressionCodec {
  /** But for its lists of values, an expression fits one datagram with its header and seal. */
  public static final int MAX_BYTES = 1_000;

  /** A longer one is sent in pieces. This holds a thousand long names twice, as a ratio needs. */
  public static final int MAX_BYTES_WITH_LISTS = 100_000;

  public static final int MAX_PARTS = 64;

  public static final String TOO_LARGE =
      "what is inside an aggregate may have at most %d parts and about %d characters, or %d with its plain lists such as a|b|c"
          .formatted(MAX_PARTS, MAX_BYTES, MAX_BYTES_WITH_LISTS);

  private enum Kind {
    CONSTANT,
    SELECTOR,
    WINDOW_CALL,
    CALL,
    BINARY,
    AGGREGATION,
    LABEL_REPLACE,
    LABEL_JOIN
  }

  private int partsLeft = MAX_PARTS;

  private ServerExpressionCodec() {}

  /** Throws {@link IllegalArgumentException} if the expression is too large to send to agents. */
  public static byte[] encode(ServerExpression expression) {
    WireWriter out = new WireWriter();
    writePart(expression, out);
    byte[] bytes = out.toBytes();
    Texts.require(
        fits(expression, bytes.length) && expression.parts().size() <= MAX_PARTS, TOO_LARGE);
    return bytes;
  }

  /** Throws only {@link MalformedMessageException}. */
  public static ServerExpression decode(byte[] bytes) {
    WireReader.require(bytes.length <= MAX_BYTES_WITH_LISTS, "an expression is too long");
    ServerExpression expression =
        WireReader.decode(ByteBuffer.wrap(bytes), new ServerExpressionCodec()::readPart);
    WireReader.require(fits(expression, bytes.length), "an expression is too long");
    return expression;
  }

  private static boolean fits(ServerExpression expression, int bytes) {
    return bytes <= MAX_BYTES
        || (bytes <= MAX_BYTES_WITH_LISTS && bytes - bytesOfLists(expression) <= MAX_BYTES);
  }

  /** Returns whether an agent that takes no expression in pieces can read an encoded one. */
  public static boolean suitsEveryAgent(byte[] bytes) {
    try {
      return bytes.length <= MAX_BYTES
          && matchersOf(decode(bytes)).allMatch(LabelMatcher::compiles);
    } catch (MalformedMessageException e) {
      return false;
    }
  }

  private static Stream<LabelMatcher> matchersOf(ServerExpression expression) {
    return expression.parts().stream()
        .flatMap(
            part -> part instanceof SeriesSelector it ? it.matchers().stream() : Stream.empty());
  }

  private static int bytesOfLists(ServerExpression expression) {
    return matchersOf(expression)
        .filter(LabelMatcher::isAList)
        .mapToInt(list -> list.value().getBytes(StandardCharsets.UTF_8).length)
        .sum();
  }

  private static void writePart(ServerExpression expression, WireWriter out) {
    if (expression instanceof Constant constant) {
      out.choice(Kind.CONSTANT).float64(constant.value());
    } else if (expression instanceof SeriesSelector selector) {
      writeSelector(selector, out.choice(Kind.SELECTOR));
    } else if (expression instanceof WindowCall call) {
      writeSelector(call.selector(), out.choice(Kind.WINDOW_CALL).choice(call.function()));
      out.unsigned(call.window().toMillis()).float64(call.horizonS());
    } else if (expression instanceof Call call) {
      out.choice(Kind.CALL).choice(call.function());
      out.list(call.operands(), ServerExpressionCodec::writePart);
    } else if (expression instanceof Binary binary) {
      writePart(binary.left(), out.choice(Kind.BINARY).choice(binary.operator()));
      writePart(binary.right(), out);
      writeChoice(binary.matching().on(), out);
      out.choice(binary.matching().cardinality()).texts(binary.matching().copied());
    } else if (expression instanceof Aggregation aggregation) {
      writeChoice(aggregation.by(), out.choice(Kind.AGGREGATION).choice(aggregation.function()));
      writePart(aggregation.operand(), out);
    } else if (expression instanceof LabelJoin join) {
      writePart(join.operand(), out.choice(Kind.LABEL_JOIN));
      out.text(join.target()).text(join.separator()).texts(join.sources());
    } else {
      LabelReplace replace = (LabelReplace) expression;
      writePart(replace.operand(), out.choice(Kind.LABEL_REPLACE));
      out.text(replace.target()).text(replace.replacement());
      out.text(replace.source()).text(replace.pattern());
    }
  }

  private static void writeSelector(SeriesSelector selector, WireWriter out) {
    out.text(selector.metric());
    out.list(
        selector.matchers(),
        (matcher, to) -> to.text(matcher.label()).choice(matcher.kind()).text(matcher.value()));
    out.unsigned(selector.offset().toMillis());
  }

  private static void writeChoice(LabelChoice choice, WireWriter out) {
    out.choice(choice.mode()).texts(choice.labels());
  }

  private ServerExpression readPart(WireReader in) {
    countPart();
    return switch (in.choice(Kind.values())) {
      case CONSTANT -> new Constant(in.float64());
      case SELECTOR -> readSelector(in);
      case WINDOW_CALL -> readWindowCall(in);
      case CALL -> new Call(in.choice(Call.Function.values()), in.list(this::readPart));
      case BINARY ->
          new Binary(in.choice(Operator.values()), readPart(in), readPart(in), readMatching(in));
      case AGGREGATION ->
          new Aggregation(in.choice(Aggregation.Function.values()), readChoice(in), readPart(in));
      case LABEL_REPLACE ->
          new LabelReplace(readPart(in), in.text(), in.text(), in.text(), in.text());
      case LABEL_JOIN -> new LabelJoin(readPart(in), in.text(), in.text(), in.texts());
    };
  }

  private void countPart() {
    partsLeft--;
    WireReader.require(partsLeft >= 0, "an expression has too many parts");
  }

  private WindowCall readWindowCall(WireReader in) {
    countPart();
    return new WindowCall(
        in.choice(WindowCall.Function.values()), readSelector(in), readDuration(in), in.float64());
  }

  private static SeriesSelector readSelector(WireReader in) {
    return new SeriesSelector(
        in.text(), in.list(ServerExpressionCodec::readMatcher), readDuration(in));
  }

  private static LabelMatcher readMatcher(WireReader in) {
    return new LabelMatcher(in.text(), in.choice(LabelMatcher.Kind.values()), in.text());
  }

  private static Duration readDuration(WireReader in) {
    return Duration.ofMillis(in.unsigned());
  }

  private static Matching readMatching(WireReader in) {
    return new Matching(readChoice(in), in.choice(Cardinality.values()), in.texts());
  }

  private static LabelChoice readChoice(WireReader in) {
    return new LabelChoice(in.choice(LabelChoice.Mode.values()), in.texts());
  }
}
