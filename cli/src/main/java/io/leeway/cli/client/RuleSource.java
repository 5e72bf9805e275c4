package io.leeway.cli.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.leeway.client.Query;
import io.leeway.model.query.Metadata;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import org.jspecify.annotations.Nullable;

/**
 * A rule's source is what its query lacks to be written again without the rule's file. It is kept
 * in an annotation, so that readers can follow a recording rule that another file changes.
 *
 * @param labels those that a recording rule gives its series
 * @param reads the recorded names that were written into the query, by the files that record them
 * @param exported those of them that servers have been seen to give too
 */
record RuleSource(
    String expr,
    SortedMap<String, String> labels,
    @JsonProperty("for") String forTime,
    @JsonProperty("keep_firing_for") String keepTime,
    String interval,
    String within,
    String tolerate,
    SortedMap<String, SortedSet<String>> reads,
    List<String> exported) {

  /** This stands for the source of a recording rule whose name its file now records otherwise. */
  static final String DROPPED = "dropped";

  private static final ObjectMapper JSON =
      new ObjectMapper()
          .setDefaultPropertyInclusion(
              JsonInclude.Value.construct(
                  JsonInclude.Include.NON_EMPTY, JsonInclude.Include.ALWAYS))
          .setDefaultSetterInfo(JsonSetter.Value.forValueNulls(Nulls.AS_EMPTY));

  /** Returns null if the query has no source that can be read. */
  static @Nullable RuleSource of(Query query) {
    try {
      return JSON.readValue(
          query.annotations().getOrDefault(Metadata.RULE_SOURCE, "null"), RuleSource.class);
    } catch (JsonProcessingException e) {
      return null;
    }
  }

  static boolean isDropped(Query query) {
    return DROPPED.equals(query.annotations().get(Metadata.RULE_SOURCE));
  }

  boolean wasPutWith(RuleFlags flags) {
    return within.equals(flags.bound == null ? "" : flags.bound)
        && tolerate.equals(flags.tolerance);
  }

  String toJson() {
    return JSON.valueToTree(this).toString();
  }

  /** Returns the rule that put the query whose source this is. */
  Rule toRule(Query query, String fileName) {
    RuleFlags flags = new RuleFlags();
    flags.name = fileName;
    flags.bound = within.isEmpty() ? null : within;
    flags.tolerance = tolerate;
    Metadata metadata = Metadata.of(query.labels(), query.annotations());
    boolean isAlert = !RulePlan.isRecord(query);
    return new Rule(
        Path.of(flags.name),
        Rule.NO_LINE,
        flags,
        RulePlan.ruleNameOf(query),
        isAlert,
        expr,
        forTime,
        keepTime,
        interval,
        isAlert ? metadata.labels() : labels,
        metadata.annotationsToSend(),
        List.of());
  }
}
