package io.leeway.server.series;

import io.leeway.model.query.Matcher;
import io.leeway.model.query.Selector;
import io.leeway.model.work.WorkMeter;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Picks the tracks that a read needs, so that a coordinator sends no others.
 *
 * @param only the labels of the one track that passes, or null to go by the tests
 * @param isPlain whether the tests are of a recorded name's labels, and not of a track's
 */
public record TrackFilter(
    List<Matcher> tests, @Nullable Map<String, String> only, boolean isPlain) {
  public static final TrackFilter ALL = new TrackFilter(List.of(), null, false);

  public static TrackFilter exactly(Map<String, String> track) {
    return new TrackFilter(List.of(), track, false);
  }

  public boolean passes(String query, TrackName name, WorkMeter meter) {
    if (only != null) {
      return name.hasSeries() && only.equals(name.labelsIn(query));
    } else if (tests.isEmpty()) {
      return true;
    }
    if (isPlain) {
      // A label that a track lacks may be its server's, which only the reader looks up.
      return mayPass(name.plainLabels(), meter);
    }
    Map<String, String> labels = name.labelsIn(query);
    return tests.stream()
        .allMatch(test -> test.accepts(labels.getOrDefault(test.label(), ""), meter));
  }

  public boolean mayPassAnyOf(String query, WorkMeter meter) {
    return isPlain || mayPass(Series.trackOf(query), meter);
  }

  /** Returns whether it may pass a track of which only these labels are known. */
  boolean mayPass(Map<String, String> known, WorkMeter meter) {
    return tests.stream()
        .allMatch(
            test ->
                !known.containsKey(test.label()) || test.accepts(known.get(test.label()), meter));
  }

  public void write(WireWriter out) {
    out.text(tests.isEmpty() ? "{}" : new Selector(tests).toString());
    out.optional(only, TrackName::write).flag(isPlain);
  }

  public static TrackFilter read(WireReader in) {
    return new TrackFilter(
        Selector.parse(in.text()).matchers(), in.optional(TrackName::read), in.flag());
  }
}
