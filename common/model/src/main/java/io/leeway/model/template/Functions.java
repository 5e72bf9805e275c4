package io.leeway.model.template;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Map.entry;

import com.google.re2j.Matcher;
import com.google.re2j.PatternSyntaxException;
import io.leeway.model.query.Patterns;
import java.net.URLEncoder;
import java.time.DateTimeException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.DoubleFunction;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/** The functions that templates may call. A value is a text, a number, a truth or a map. */
final class Functions {
  /** A longer result is cut, so that a chain of calls cannot fill the memory. */
  private static final int MAX_CHARACTERS = 4_000;

  private static final int PATTERN_WORK_PER_STEP = 8;

  private static final Pattern GROUP = Pattern.compile("\\$(?:\\{(\\w+)}|(\\w+)|\\$)");

  private interface Call extends Function<List<Object>, Object> {}

  private static final Map<String, Call> BY_NAME =
      Map.ofEntries(
          entry("and", all -> firstThatIs(false, all)),
          entry("or", all -> firstThatIs(true, all)),
          entry("not", all -> !isTrue(all.get(0))),
          entry("eq", Functions::equalsAny),
          entry("ne", all -> !equalsAny(all)),
          entry("lt", comparing(order -> order < 0)),
          entry("le", comparing(order -> order <= 0)),
          entry("gt", comparing(order -> order > 0)),
          entry("ge", comparing(order -> order >= 0)),
          entry("index", all -> elementOf(all.get(0), all.get(1))),
          entry("len", all -> lengthOf(all.get(0))),
          entry("print", Formats::joined),
          entry("printf", all -> Formats.printf(text(all, 0), all.subList(1, all.size()))),
          entry("humanize", ofNumber(Formats::humanize)),
          entry("humanize1024", ofNumber(Formats::humanize1024)),
          entry("humanizeDuration", ofNumber(Formats::humanizeDuration)),
          entry("humanizePercentage", ofNumber(Formats::humanizePercentage)),
          entry("humanizeTimestamp", ofNumber(Formats::humanizeTimestamp)),
          entry("toTime", ofNumber(Formats::humanizeTimestamp)),
          entry("toUpper", ofText(text -> text.toUpperCase(Locale.ROOT))),
          entry("toLower", ofText(text -> text.toLowerCase(Locale.ROOT))),
          entry("title", ofText(Formats::title)),
          entry("urlquery", ofText(text -> URLEncoder.encode(text, UTF_8))),
          entry("urlQueryEscape", ofText(text -> URLEncoder.encode(text, UTF_8))),
          entry("stripPort", ofText(Functions::withoutPort)),
          entry("stripDomain", ofText(Functions::withoutDomain)),
          entry("safeHtml", ofText(text -> text)),
          // A page cannot wait for a query, so these act as if it had found nothing.
          entry("query", all -> Map.of()),
          entry("sortByLabel", all -> Map.of()),
          entry("first", all -> Map.of()),
          entry("label", all -> ""),
          entry("value", all -> Double.NaN));

  /** The work of these is not in proportion to their arguments, so they count it themselves. */
  private static final Map<String, BiFunction<Scope, List<Object>, Object>> OF_PATTERNS =
      Map.of(
          "match",
          (scope, all) ->
              finds(scope, matcherOf(scope, text(all, 0), text(all, 1)), text(all, 1).length()),
          "reReplaceAll",
          (scope, all) -> replaced(scope, text(all, 0), text(all, 1), text(all, 2)));

  private Functions() {}

  static boolean has(String name) {
    return BY_NAME.containsKey(name) || OF_PATTERNS.containsKey(name);
  }

  /** The function throws {@link IllegalArgumentException} if its arguments do not suit it. */
  static BiFunction<Scope, List<Object>, Object> named(String name) {
    Call plain = BY_NAME.get(name);
    BiFunction<Scope, List<Object>, Object> call =
        plain == null ? OF_PATTERNS.get(name) : (scope, all) -> plain.apply(all);
    if (call == null) {
      throw new IllegalArgumentException("\"%s\" is not supported here".formatted(name));
    }
    return (scope, arguments) -> {
      try {
        Object result = call.apply(scope, arguments);
        return result instanceof String text && text.length() > MAX_CHARACTERS
            ? text.substring(0, MAX_CHARACTERS)
            : result;
      } catch (IndexOutOfBoundsException | PatternSyntaxException | DateTimeException e) {
        throw new IllegalArgumentException("wrong arguments for " + name, e);
      }
    };
  }

  /** Returns whether an argument settles a call, so that later ones are not evaluated. */
  static boolean settles(String name, Object argument) {
    return (name.equals("and") && !isTrue(argument)) || (name.equals("or") && isTrue(argument));
  }

  static boolean isTrue(Object value) {
    if (value instanceof Number number) {
      return number.doubleValue() != 0;
    }
    return value instanceof Boolean truth ? truth : lengthOf(value) > 0;
  }

  /** Returns the empty text for a label that is absent, as Prometheus does. */
  static Object elementOf(Object collection, Object key) {
    Object element = entriesOf(collection).get(key);
    return element == null ? "" : element;
  }

  static Map<?, ?> entriesOf(Object collection) {
    if (collection instanceof Map<?, ?> map) {
      return map;
    }
    throw new IllegalArgumentException(Formats.plain(collection) + " has no elements");
  }

  private static long lengthOf(Object value) {
    return value instanceof String text ? text.getBytes(UTF_8).length : entriesOf(value).size();
  }

  private static Object firstThatIs(boolean truth, List<Object> all) {
    return all.stream()
        .filter(one -> isTrue(one) == truth)
        .findFirst()
        .orElse(all.get(all.size() - 1));
  }

  private static boolean equalsAny(List<Object> all) {
    return all.stream().skip(1).anyMatch(other -> compares(all.get(0), other, order -> order == 0));
  }

  private static Call comparing(IntPredicate test) {
    return all -> compares(all.get(0), all.get(1), test);
  }

  private static boolean compares(Object one, Object other, IntPredicate test) {
    if (one instanceof Number left && other instanceof Number right) {
      double sign = Math.signum(left.doubleValue() - right.doubleValue());
      return !Double.isNaN(sign) && test.test((int) sign);
    }
    return test.test(Formats.plain(one).compareTo(Formats.plain(other)));
  }

  private static Call ofNumber(DoubleFunction<String> format) {
    return all -> format.apply(Formats.numberOf(all.get(0)));
  }

  private static Call ofText(UnaryOperator<String> change) {
    return all -> change.apply(text(all, 0));
  }

  private static String text(List<Object> all, int index) {
    return Formats.plain(all.get(index));
  }

  private static String withoutPort(String address) {
    return address.replaceFirst("^(?:\\[(.*)]|([^:]*)):[^:]*$", "$1$2");
  }

  private static String withoutDomain(String address) {
    boolean isNumeric = withoutPort(address).matches("[\\d.]+|.*:.*");
    return isNumeric ? address : address.replaceFirst("\\.[^:]*", "");
  }

  private static String replaced(Scope scope, String pattern, String replacement, String text) {
    Matcher matcher = matcherOf(scope, pattern, text);
    StringBuilder result = new StringBuilder();
    int copied = 0;
    while (result.length() < MAX_CHARACTERS && finds(scope, matcher, text.length() - copied)) {
      scope.charge(replacement.length());
      // Go passes over an empty match that directly follows another.
      if (matcher.end() > copied || matcher.start() == 0) {
        result.append(text, copied, matcher.start()).append(withGroups(replacement, matcher));
        copied = matcher.end();
      }
    }
    return result.append(text, copied, text.length()).toString();
  }

  private static String withGroups(String replacement, Matcher match) {
    return GROUP
        .matcher(replacement)
        .replaceAll(
            found -> {
              String name = found.group(found.group(1) == null ? 2 : 1);
              if (name == null) {
                return "\\$";
              }
              int number =
                  name.matches("\\d{1,3}")
                      ? Integer.parseInt(name)
                      : match.pattern().namedGroups().getOrDefault(name, -1);
              String group = number < 0 || number > match.groupCount() ? null : match.group(number);
              return java.util.regex.Matcher.quoteReplacement(group == null ? "" : group);
            });
  }

  /** A search may run each instruction on each character that is left. */
  private static boolean finds(Scope scope, Matcher matcher, int charactersLeft) {
    scope.charge(
        1 + (long) matcher.pattern().programSize() * charactersLeft / PATTERN_WORK_PER_STEP);
    return matcher.find();
  }

  private static Matcher matcherOf(Scope scope, String pattern, String text) {
    scope.charge(Patterns.stepsToCompile(pattern) / PATTERN_WORK_PER_STEP);
    return Patterns.withinLimits(pattern).matcher(text);
  }
}
