package io.leeway.server.http.catalog;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Excused;
import io.leeway.catalog.state.Page;
import io.leeway.catalog.state.PageChange;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.protocol.number.Range;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;

/**
 * One query's active pages in a backup. Without them, an alert would be clear after a restore
 * although the server that made it fire was still silent.
 */
record SavedPages(
    String query, String owner, @JsonSetter(contentNulls = Nulls.FAIL) List<Open> groups) {
  private static final int PAGES_PER_COMMAND = 200;

  /** A page's server labels and its value may be left out. */
  static final class Open {
    @JsonProperty private final SortedMap<String, String> labels;
    @JsonProperty private final long firedUs;
    @JsonProperty private final List<String> excused;
    @JsonProperty private final int members;
    @JsonProperty private final List<String> servers;
    @JsonProperty private final int number;

    @JsonProperty
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    @JsonSetter(nulls = Nulls.FAIL, contentNulls = Nulls.FAIL)
    private SortedMap<String, String> serverLabels = Collections.emptySortedMap();

    /** The two ends of the value are text, since JSON has no infinite number. */
    @JsonProperty
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    @JsonSetter(nulls = Nulls.FAIL, contentNulls = Nulls.FAIL)
    private List<String> value = List.of();

    /** Whether it is no page, but names the servers that had the series of an absent last. */
    @JsonProperty
    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    private boolean waiting;

    @JsonCreator
    Open(
        @JsonProperty("labels") @JsonSetter(contentNulls = Nulls.FAIL)
            SortedMap<String, String> labels,
        @JsonProperty("fired_us") long firedUs,
        @JsonProperty("excused") @JsonSetter(contentNulls = Nulls.FAIL) List<String> excused,
        @JsonProperty("members") int members,
        @JsonProperty("servers") @JsonSetter(contentNulls = Nulls.FAIL) List<String> servers,
        @JsonProperty("number") int number) {
      this.labels = labels;
      this.firedUs = firedUs;
      this.excused = excused;
      this.members = members;
      this.servers = servers;
      this.number = number;
    }

    static Open of(Page page) {
      Open open =
          new Open(
              page.group(),
              page.sinceUs(),
              List.copyOf(page.excused().ids()),
              page.members(),
              page.servers(),
              page.number());
      open.waiting = !page.isActive();
      open.serverLabels = page.serverLabels();
      Range fired = page.value();
      if (fired != null) {
        open.value = List.of(Double.toString(fired.lo()), Double.toString(fired.hi()));
      }
      return open;
    }

    Page page() {
      if (members < 0 || number < 0) {
        throw new IllegalArgumentException("a page's members and number must not be negative");
      }
      if (waiting) {
        return Page.none(labels).waiting(firedUs, firedUs, Page.Waited.NOTHING).naming(servers);
      }
      Excused list = Excused.of(excused);
      return Page.none(labels)
          .opened(firedUs, list, members)
          .naming(servers)
          .labelled(serverLabels)
          .valued(value.isEmpty() ? null : valueAsRange())
          .stored(0, list, number);
    }

    private Range valueAsRange() {
      double[] ends = value.stream().mapToDouble(Double::parseDouble).toArray();
      if (ends.length != 2 || !(ends[0] <= ends[1])) {
        throw new IllegalArgumentException("a page's value must be a lower and an upper end");
      }
      return new Range(ends[0], ends[1]);
    }
  }

  static SavedPages of(String query, String owner, List<Page> rows) {
    return new SavedPages(
        query,
        owner,
        rows.stream()
            .filter(row -> row.isActive() || !row.servers().isEmpty())
            .map(Open::of)
            .toList());
  }

  List<Command> commands(StandingQuery saved) {
    StandingQuery owned = new StandingQuery(query, saved.query(), saved.revision(), 0, owner);
    return Batches.of(
        groups.stream().map(Open::page).toList(),
        PAGES_PER_COMMAND,
        some -> new PageChange.Restore(owned, some));
  }
}
