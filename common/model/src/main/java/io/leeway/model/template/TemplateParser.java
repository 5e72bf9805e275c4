package io.leeway.model.template;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Turns a template's text into the code that fills it in.
 *
 * <pre>
 * block    = {words | pipeline | variable (":=" | "=") pipeline | control}
 * control  = ("if" | "with" | "range") [variable ["," variable] ":="] pipeline block
 *            ("else" control | ["else" block] "end")
 * pipeline = command {"|" function {operand}}
 * command  = function {operand} | operand
 * operand  = number | string | (variable | "." | "(" pipeline ")") {"." field}
 * </pre>
 */
final class TemplateParser {
  private static final Set<String> CONTROLS = Set.of("if", "with", "range");
  private static final Set<String> AFTER_COMMAND = Set.of("", "|", ")");
  private static final int MAX_DEPTH = 50;

  private interface Value extends Function<Scope, Object> {}

  private final Tokens tokens;
  private boolean asksQueries;
  private int depth;

  TemplateParser(String text) {
    this.tokens = new Tokens(text);
  }

  Template template() {
    Consumer<Scope> body = block();
    tokens.expect("");
    return new Template(body, asksQueries);
  }

  /** Reads up to an "else", an "end" or the end of the text. */
  private Consumer<Scope> block() {
    List<Consumer<Scope>> steps = new ArrayList<>();
    while (true) {
      String words = tokens.wordsBeforeAction();
      steps.add(scope -> scope.printWords(words));
      if (tokens.isAtEnd() || tokens.peek(0).equals("else") || tokens.peek(0).equals("end")) {
        return scope -> steps.forEach(step -> step.accept(scope));
      } else if (!tokens.peek(0).isEmpty()) {
        steps.add(CONTROLS.contains(tokens.peek(0)) ? control() : statement());
      }
    }
  }

  private Consumer<Scope> statement() {
    if (tokens.peek(1).equals(":=") || tokens.peek(1).equals("=")) {
      String variable = tokens.next();
      boolean declares = tokens.next().equals(":=");
      Value value = pipeline();
      return declares
          ? scope -> scope.declare(variable, value.apply(scope))
          : scope -> scope.assign(variable, value.apply(scope));
    }
    Value value = pipeline();
    return scope -> {
      Object result = value.apply(scope);
      String text = Formats.plain(result);
      // A text takes no work to spell, but a map is spelt anew each time.
      scope.charge(result instanceof String ? 0 : text.length());
      scope.printValue(text);
    };
  }

  private Consumer<Scope> control() {
    descend();
    String keyword = tokens.next();
    List<String> variables = new ArrayList<>();
    while (tokens.peek(1).equals(",") || tokens.peek(1).equals(":=")) {
      variables.add(tokens.next());
      tokens.next();
    }
    Value subject = pipeline();
    Consumer<Scope> body = block();
    Consumer<Scope> otherwise = alternative();
    depth--;
    return scope -> {
      Object value = subject.apply(scope);
      Map<?, ?> turns = keyword.equals("range") ? Functions.entriesOf(value) : Map.of("", value);
      if (!Functions.isTrue(value)) {
        otherwise.accept(scope.inner(scope.dot()));
        return;
      }
      turns.forEach(
          (key, element) -> {
            Scope inner = scope.inner(keyword.equals("if") ? scope.dot() : element);
            for (int place = 0; place < variables.size(); place++) {
              inner.declare(variables.get(place), place + 1 < variables.size() ? key : element);
            }
            body.accept(inner);
          });
    };
  }

  private Consumer<Scope> alternative() {
    Consumer<Scope> otherwise = scope -> {};
    if (tokens.take("else")) {
      if (CONTROLS.contains(tokens.peek(0))) {
        return control();
      }
      otherwise = block();
    }
    tokens.expect("end");
    return otherwise;
  }

  private Value pipeline() {
    int outerDepth = depth;
    descend();
    Value value = Functions.has(tokens.peek(0)) ? call(List.of()) : operand();
    while (tokens.take("|")) {
      descend();
      value = call(List.of(value));
    }
    depth = outerDepth;
    return value;
  }

  private Value call(List<Value> piped) {
    String name = tokens.next();
    BiFunction<Scope, List<Object>, Object> function = Functions.named(name);
    asksQueries |= name.equals("query");
    List<Value> arguments = new ArrayList<>();
    while (!AFTER_COMMAND.contains(tokens.peek(0))) {
      arguments.add(operand());
    }
    arguments.addAll(piped);
    return scope -> {
      List<Object> values = new ArrayList<>();
      for (Value argument : arguments) {
        Object value = argument.apply(scope);
        values.add(value);
        if (Functions.settles(name, value)) {
          break;
        }
      }
      scope.chargeCall(values);
      return function.apply(scope, values);
    };
  }

  private Value operand() {
    String token = tokens.next();
    if (token.equals("(")) {
      Value inner = pipeline();
      tokens.expect(")");
      return inner;
    } else if (token.startsWith("\"") || token.startsWith("`")) {
      return constant(Tokens.unquoted(token));
    } else if (token.matches("[-+]?\\d+")) {
      return constant(Long.valueOf(token));
    } else if (token.matches("[-+]?\\.?\\d.*")) {
      return constant(Double.valueOf(token));
    } else if (token.equals("true") || token.equals("false")) {
      return constant(Boolean.valueOf(token));
    } else if (token.startsWith("$") || token.startsWith(".")) {
      return path(List.of(token.split("\\.", -1)));
    }
    throw new IllegalArgumentException(
        token.isEmpty() ? "expected a value" : "\"%s\" is not supported here".formatted(token));
  }

  /** The first name is a variable's, or is empty for the dot. */
  private static Value path(List<String> names) {
    return scope -> {
      scope.charge(names.size());
      Object value = names.get(0).isEmpty() ? scope.dot() : scope.get(names.get(0));
      for (String field : names.subList(1, names.size())) {
        value = field.isEmpty() ? value : Functions.elementOf(value, field);
      }
      return value;
    };
  }

  private static Value constant(Object value) {
    return scope -> value;
  }

  private void descend() {
    if (++depth > MAX_DEPTH) {
      throw new IllegalArgumentException("it is nested too deeply");
    }
  }
}
