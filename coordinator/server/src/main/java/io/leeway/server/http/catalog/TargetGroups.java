package io.leeway.server.http.catalog;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.leeway.model.roster.Member;
import io.leeway.protocol.datagram.Names;
import io.leeway.server.http.request.ApiException;
import io.leeway.server.http.request.Json;
import java.io.IOException;
import java.io.InputStream;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the JSON of Prometheus's file and HTTP service discovery as a list of sources. */
final class TargetGroups {
  /** Prometheus drops such labels after relabelling, so no query of its users has them. */
  private static final String META_PREFIX = "__";

  /** An IPv6 address with no brackets has no port, whatever its last group looks like. */
  private static final Pattern BARE_IPV6 =
      Pattern.compile("\\p{XDigit}*:\\p{XDigit}*:[\\p{XDigit}:.]*(%[^:]+)?");

  private static final Pattern PORT = Pattern.compile(":\\d+$");

  /** Not a record, since either field may be left out. Go takes a field's name in any case. */
  @JsonFormat(with = JsonFormat.Feature.ACCEPT_CASE_INSENSITIVE_PROPERTIES)
  static final class TargetGroup {
    @JsonProperty
    @JsonSetter(nulls = Nulls.AS_EMPTY, contentNulls = Nulls.AS_EMPTY)
    List<String> targets = List.of();

    @JsonProperty
    @JsonSetter(nulls = Nulls.AS_EMPTY, contentNulls = Nulls.AS_EMPTY)
    Map<String, String> labels = Map.of();
  }

  private final SortedMap<String, SortedMap<String, String>> labelsById = new TreeMap<>();

  /** Each kind of thing that was left out, with its first example. */
  private final SortedMap<String, String> leftOut = new TreeMap<>();

  /** Makes an inventory that lists nobody. */
  TargetGroups() {}

  /**
   * A host that is listed several times, as for several exporters, has the labels of all its
   * listings, but a label that one of them lacks, or on which they disagree, is empty. A target or
   * a label that no agent could have is left out, since no query can miss it.
   *
   * @param idLabel the label that holds a source's id, or null if it is the target without its port
   */
  TargetGroups(InputStream json, @Nullable String idLabel) throws IOException {
    for (TargetGroup group :
        Objects.requireNonNullElse(Json.read(json, TargetGroup[].class), new TargetGroup[0])) {
      if (group == null) {
        throw ApiException.badRequest("each group must have a list of \"targets\"");
      }
      SortedMap<String, String> labels = new TreeMap<>(group.labels);
      labels.keySet().removeIf(name -> name.startsWith(META_PREFIX) || name.equals(idLabel));
      labels.entrySet().removeIf(label -> !isPossibleLabel(label));
      for (String target : group.targets) {
        String id = idOf(target, group, idLabel);
        if (isPossible("targets", id, () -> Names.checkText("source id", id))) {
          labelsById.merge(id, labels, TargetGroups::merge);
        }
      }
    }
  }

  boolean isEmpty() {
    return labelsById.isEmpty();
  }

  /**
   * Returns the sources by id. One with more labels than an agent can have keeps those that are
   * wanted before any other.
   */
  SortedMap<String, Member> sources(Set<String> wantedLabels) {
    SortedMap<String, Member> byId = new TreeMap<>();
    labelsById.forEach((id, labels) -> byId.put(id, Member.unheard(id, fit(labels, wantedLabels))));
    return byId;
  }

  List<String> warnings() {
    return leftOut.entrySet().stream()
        .map(kind -> "%s are left out, such as %.100s".formatted(kind.getKey(), kind.getValue()))
        .toList();
  }

  private SortedMap<String, String> fit(SortedMap<String, String> labels, Set<String> wanted) {
    SortedMap<String, String> kept = new TreeMap<>(labels);
    labels.keySet().stream()
        .sorted(Comparator.comparing(name -> !wanted.contains(name)))
        .skip(Names.MAX_LABELS)
        .forEach(
            name -> {
              kept.remove(name);
              leftOut.putIfAbsent("labels beyond a source's " + Names.MAX_LABELS, name);
            });
    return kept;
  }

  private boolean isPossibleLabel(Map.Entry<String, String> label) {
    return isPossible("labels", label.getKey(), () -> Names.checkLabels(Map.ofEntries(label)));
  }

  private boolean isPossible(String kind, String name, Runnable check) {
    try {
      check.run();
      return true;
    } catch (IllegalArgumentException e) {
      leftOut.putIfAbsent(kind + " that no agent could have", name);
      return false;
    }
  }

  private static String idOf(String target, TargetGroup group, @Nullable String idLabel) {
    String id = idLabel == null ? withoutPort(target) : group.labels.get(idLabel);
    if (id == null) {
      throw ApiException.badRequest(
          "the target %.100s has no label %.100s".formatted(target, idLabel));
    }
    return id;
  }

  private static String withoutPort(String target) {
    return BARE_IPV6.matcher(target).matches() ? target : PORT.matcher(target).replaceFirst("");
  }

  private static SortedMap<String, String> merge(
      SortedMap<String, String> one, SortedMap<String, String> other) {
    SortedMap<String, String> labels = new TreeMap<>(one);
    labels.putAll(other);
    labels.replaceAll((name, value) -> Objects.equals(one.get(name), other.get(name)) ? value : "");
    return labels;
  }
}
