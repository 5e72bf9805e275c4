package io.leeway.server.http.catalog;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.leeway.model.roster.Member;
import io.leeway.server.http.request.ApiException;
import io.leeway.server.http.request.Json;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the JSON of Prometheus's file and HTTP service discovery as a list of sources. */
final class TargetGroups {
  /** Prometheus drops such labels after relabelling, so no query of its users has them. */
  private static final String META_PREFIX = "__";

  private static final Pattern PORT = Pattern.compile(":\\d+$");

  /** Not a record, since the labels may be left out. */
  static final class TargetGroup {
    @JsonProperty
    @JsonSetter(contentNulls = Nulls.FAIL)
    @Nullable List<String> targets;

    @JsonProperty
    @JsonSetter(nulls = Nulls.AS_EMPTY, contentNulls = Nulls.FAIL)
    Map<String, String> labels = Map.of();
  }

  private TargetGroups() {}

  /**
   * By id. A host that is listed several times, as for several exporters, has the labels of all its
   * listings, but a label on which they disagree is empty.
   *
   * @param idLabel the label that holds a source's id, or null if it is the target without its port
   */
  static SortedMap<String, Member> read(InputStream json, @Nullable String idLabel)
      throws IOException {
    SortedMap<String, Member> byId = new TreeMap<>();
    for (TargetGroup group :
        Objects.requireNonNullElse(Json.read(json, TargetGroup[].class), new TargetGroup[0])) {
      if (group == null || group.targets == null) {
        throw ApiException.badRequest("each group must have a list of \"targets\"");
      }
      SortedMap<String, String> labels = new TreeMap<>(group.labels);
      labels.keySet().removeIf(name -> name.startsWith(META_PREFIX) || name.equals(idLabel));
      for (String target : group.targets) {
        Member member = new Member(idOf(target, group, idLabel), labels);
        byId.merge(member.id(), member, TargetGroups::merge);
      }
    }
    return byId;
  }

  private static String idOf(String target, TargetGroup group, @Nullable String idLabel) {
    String id = idLabel == null ? PORT.matcher(target).replaceFirst("") : group.labels.get(idLabel);
    if (id == null) {
      throw ApiException.badRequest(
          "the target %.100s has no label %.100s".formatted(target, idLabel));
    }
    return id;
  }

  private static Member merge(Member one, Member other) {
    SortedMap<String, String> labels = new TreeMap<>(one.labels());
    other
        .labels()
        .forEach((name, value) -> labels.merge(name, value, (a, b) -> a.equals(b) ? a : ""));
    return new Member(one.id(), labels);
  }
}
