package io.leeway.daemon.otlp;

import static java.util.Map.entry;

import io.leeway.agent.instrument.PrometheusNames;
import io.leeway.agent.series.Labels;
import io.opentelemetry.proto.common.v1.AnyValue;
import io.opentelemetry.proto.common.v1.KeyValue;
import io.opentelemetry.proto.metrics.v1.Metric;
import io.opentelemetry.proto.resource.v1.Resource;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The names and labels that Prometheus gives to OpenTelemetry's metrics. */
final class OtlpNames {
  private static final Pattern SEPARATORS = Pattern.compile("[^a-zA-Z0-9:]+");

  private static final Pattern NOT_OF_A_LABEL = Pattern.compile("[^a-zA-Z0-9_]");

  private static final Map<String, String> UNITS =
      Map.ofEntries(
          entry("d", "days"),
          entry("h", "hours"),
          entry("min", "minutes"),
          entry("s", "seconds"),
          entry("ms", "milliseconds"),
          entry("us", "microseconds"),
          entry("ns", "nanoseconds"),
          entry("By", "bytes"),
          entry("KiBy", "kibibytes"),
          entry("MiBy", "mebibytes"),
          entry("GiBy", "gibibytes"),
          entry("TiBy", "tibibytes"),
          entry("KBy", "kilobytes"),
          entry("MBy", "megabytes"),
          entry("GBy", "gigabytes"),
          entry("TBy", "terabytes"),
          entry("m", "meters"),
          entry("V", "volts"),
          entry("A", "amperes"),
          entry("J", "joules"),
          entry("W", "watts"),
          entry("g", "grams"),
          entry("Cel", "celsius"),
          entry("Hz", "hertz"),
          entry("1", ""),
          entry("%", "percent"));

  private static final Map<String, String> PER_UNITS =
      Map.of(
          "s", "second", "m", "minute", "h", "hour", "d", "day", "w", "week", "mo", "month", "y",
          "year");

  private OtlpNames() {}

  /** As in {@code http_server_request_duration_seconds} and {@code bytes_sent_total}. */
  static String of(Metric metric) {
    List<String> words = words(metric.getName());
    String[] units = metric.getUnit().split("/", 2);
    addUnit(words, "", units[0].strip(), UNITS);
    if (units.length > 1) {
      addUnit(words, "per_", units[1].strip(), PER_UNITS);
    }
    if (metric.hasSum() && metric.getSum().getIsMonotonic()) {
      moveToEnd(words, "total");
    } else if (metric.hasGauge() && metric.getUnit().equals("1")) {
      moveToEnd(words, "ratio");
    }
    return PrometheusNames.of(String.join("_", words));
  }

  /** The service as {@code job}, and which of its processes it is as {@code instance}. */
  static Labels of(Resource resource) {
    Labels attributes = of(resource.getAttributesList());
    String namespace = attributes.get("service_namespace");
    String job = (namespace.isEmpty() ? "" : namespace + "/") + attributes.get("service_name");
    return Labels.of("job", job, "instance", attributes.get("service_instance_id"));
  }

  /** The values of attributes whose names come out equal are joined, in the order of their keys. */
  static Labels of(List<KeyValue> attributes) {
    return Labels.of(
        attributes.stream()
            .sorted(Comparator.comparing(KeyValue::getKey))
            .collect(
                Collectors.groupingBy(
                    attribute -> labelOf(attribute.getKey()).intern(),
                    Collectors.mapping(
                        attribute -> text(attribute.getValue()), Collectors.joining(";")))));
  }

  private static String labelOf(String key) {
    String name = NOT_OF_A_LABEL.matcher(key).replaceAll("_");
    if (name.isEmpty() || Character.isDigit(name.charAt(0))) {
      return "key_" + name;
    }
    return name.startsWith("_") && !name.startsWith("__") ? "key" + name : name;
  }

  private static String text(AnyValue value) {
    return switch (value.getValueCase()) {
      case STRING_VALUE -> value.getStringValue();
      case BOOL_VALUE -> Boolean.toString(value.getBoolValue());
      case INT_VALUE -> Long.toString(value.getIntValue());
      case DOUBLE_VALUE -> text(value.getDoubleValue());
      case ARRAY_VALUE ->
          value.getArrayValue().getValuesList().stream()
              .map(OtlpNames::json)
              .collect(Collectors.joining(",", "[", "]"));
      case KVLIST_VALUE ->
          value.getKvlistValue().getValuesList().stream()
              .sorted(Comparator.comparing(KeyValue::getKey))
              .map(entry -> OtlpJson.quoted(entry.getKey()) + ":" + json(entry.getValue()))
              .collect(Collectors.joining(",", "{", "}"));
      case BYTES_VALUE -> Base64.getEncoder().encodeToString(value.getBytesValue().toByteArray());
      case VALUE_NOT_SET -> "";
    };
  }

  /** Spells a number as JSON's writers do: 2, 0.5 or 1e+21. */
  private static String text(double number) {
    if (!Double.isFinite(number)) {
      return Double.toString(number);
    }
    BigDecimal digits = BigDecimal.valueOf(number).stripTrailingZeros();
    boolean isPlain = Math.abs(number) >= 1e-6 && Math.abs(number) < 1e21;
    return isPlain ? digits.toPlainString() : digits.toString().replace('E', 'e');
  }

  private static String json(AnyValue value) {
    return switch (value.getValueCase()) {
      case STRING_VALUE, BYTES_VALUE -> OtlpJson.quoted(text(value));
      case VALUE_NOT_SET -> "null";
      default -> text(value);
    };
  }

  /**
   * A unit in braces is only a remark, and one that is a single word of the name is not repeated.
   */
  private static void addUnit(
      List<String> words, String prefix, String unit, Map<String, String> spelled) {
    String word = String.join("_", words(spelled.getOrDefault(unit, unit)));
    if (!word.isEmpty()
        && !unit.contains("{")
        && !unit.contains("}")
        && !words.contains(prefix + word)) {
      words.add(prefix + word);
    }
  }

  private static void moveToEnd(List<String> words, String word) {
    words.removeIf(word::equals);
    words.add(word);
  }

  private static List<String> words(String text) {
    List<String> words = new ArrayList<>(List.of(SEPARATORS.split(text)));
    words.removeIf(String::isEmpty);
    return words;
  }
}
