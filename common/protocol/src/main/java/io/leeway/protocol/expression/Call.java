package io.leeway.protocol.expression;

import static io.leeway.protocol.expression.Texts.require;
import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Locale;

/** A function of present values, such as {@code clamp_min(x, 0)} or {@code time()}. */
public record Call(Function function, List<ServerExpression> operands) implements ServerExpression {

  /** What a function takes. */
  public enum Parameter {
    SERIES,
    NUMBER
  }

  /** The order is part of the wire format. */
  public enum Function {
    TIME(),
    SCALAR(Parameter.SERIES),
    VECTOR(Parameter.NUMBER),
    /** One series without labels and with the value 1 if the operand is empty; otherwise none. */
    ABSENT(Parameter.SERIES),
    ABS(Parameter.SERIES),
    CEIL(Parameter.SERIES),
    FLOOR(Parameter.SERIES),
    /** To the nearest multiple of the number, which is not optional here. */
    ROUND(Parameter.SERIES, Parameter.NUMBER),
    SGN(Parameter.SERIES),
    SQRT(Parameter.SERIES),
    EXP(Parameter.SERIES),
    LN(Parameter.SERIES),
    LOG2(Parameter.SERIES),
    LOG10(Parameter.SERIES),
    CLAMP(Parameter.SERIES, Parameter.NUMBER, Parameter.NUMBER),
    CLAMP_MIN(Parameter.SERIES, Parameter.NUMBER),
    CLAMP_MAX(Parameter.SERIES, Parameter.NUMBER),
    /**
     * The buckets of classic histograms, in which each finite edge has the count above it. Only
     * {@code histogram_quantile} asks for this, and no query can name it.
     */
    ABOVE(Parameter.SERIES),
    /** A quantile of each of the server's own classic histograms. */
    HISTOGRAM_QUANTILE(Parameter.NUMBER, Parameter.SERIES);

    @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
    private final List<Parameter> parameters;

    Function(Parameter... parameters) {
      this.parameters = List.of(parameters);
    }

    public List<Parameter> parameters() {
      return parameters;
    }

    public String text() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public Call {
    operands = List.copyOf(operands);
    List<Parameter> given =
        operands.stream().map(it -> it.isScalar() ? Parameter.NUMBER : Parameter.SERIES).toList();
    String usage = function.parameters().stream().map(Enum::name).collect(joining(", ", "(", ")"));
    require(given.equals(function.parameters()), "write " + function.text() + usage);
  }

  public static Call of(Function function, ServerExpression... operands) {
    return new Call(function, List.of(operands));
  }

  @Override
  public String text() {
    return function.text()
        + operands.stream().map(ServerExpression::text).collect(joining(", ", "(", ")"));
  }

  @Override
  public boolean isScalar() {
    return function == Function.TIME || function == Function.SCALAR;
  }
}
