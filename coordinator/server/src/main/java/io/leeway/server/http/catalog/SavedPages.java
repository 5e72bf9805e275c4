package io.leeway.server.http.catalog;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Excused;
import io.leeway.catalog.state.Page;
import io.leeway.catalog.state.PageChange;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.protocol.number.Range;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * One query's active pages in a backup. Without them, an alert would be clear after a restore
 * although the server that made it fire was still silent.
 */
record SavedPages(
    String query, String owner, @JsonSetter(contentNulls = Nulls.FAIL) List<Open> groups) {
  private static final int PAGES_PER_COMMAND = 200;

  /** Numbers the distinct lists of the excused, which thousands of pages may share. */
  static final class Lists {
    private final Map<Excused, Integer> places = new LinkedHashMap<>();

    private int placeOf(Excused list) {
      return places.computeIfAbsent(list, first -> places.size());
    }

    List<List<String>> saved() {
      return places.keySet().stream().map(list -> List.copyOf(list.ids())).toList();
    }
  }

  /** Reads the list that each page had before format 4, and keeps equal ones once. */
  static final class OwnList extends JsonDeserializer<Excused> {
    private record Distinct(Map<List<String>, Excused> byIds) {}

    @Override
    public Excused deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      List<String> ids = Arrays.asList(context.readValue(parser, String[].class));
      if (ids.contains(null)) {
        return context.reportInputMismatch(this, "a server's id is null");
      }
      if (context.getAttribute(Distinct.class) == null) {
        context.setAttribute(Distinct.class, new Distinct(new HashMap<>()));
      }
      return ((Distinct) context.getAttribute(Distinct.class))
          .byIds.computeIfAbsent(ids, Excused::of);
    }
  }

  /** A page's list, its server labels and its value may be left out. */
  static final class Open {
    @JsonProperty private final SortedMap<String, String> labels;
    @JsonProperty private final long firedUs;
    @JsonProperty private final int members;
    @JsonProperty private final List<String> servers;
    @JsonProperty private final int number;

    /** The place of its list among the backup's lists of the excused. */
    @JsonProperty private @Nullable Integer excusedList;

    @JsonProperty(access = JsonProperty.Access.WRITE_ONLY)
    @JsonDeserialize(using = OwnList.class)
    @JsonSetter(nulls = Nulls.FAIL)
    private Excused excused = Excused.NOBODY;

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
        @JsonProperty("members") int members,
        @JsonProperty("servers") @JsonSetter(contentNulls = Nulls.FAIL) List<String> servers,
        @JsonProperty("number") int number) {
      this.labels = labels;
      this.firedUs = firedUs;
      this.members = members;
      this.servers = servers;
      this.number = number;
    }

    static Open of(Page page, Lists lists) {
      Open open =
          new Open(page.group(), page.sinceUs(), page.members(), page.servers(), page.number());
      open.excusedList = page.excused().ids().isEmpty() ? null : lists.placeOf(page.excused());
      open.waiting = !page.isActive();
      open.serverLabels = page.serverLabels();
      Range fired = page.value();
      if (fired != null) {
        open.value = List.of(Double.toString(fired.lo()), Double.toString(fired.hi()));
      }
      return open;
    }

    Page page(List<Excused> lists) {
      if (members < 0 || number < 0) {
        throw new IllegalArgumentException("a page's members and number must not be negative");
      }
      if (waiting) {
        return Page.none(labels).waiting(firedUs, firedUs, Page.Waited.NOTHING).naming(servers);
      }
      if (excusedList != null && (excusedList < 0 || excusedList >= lists.size())) {
        throw new IllegalArgumentException("a page names a list of the excused that is not there");
      }
      Excused list = excusedList == null ? excused : lists.get(excusedList);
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

  static SavedPages of(String query, String owner, List<Page> rows, Lists lists) {
    return new SavedPages(
        query,
        owner,
        rows.stream()
            .filter(row -> row.isActive() || !row.servers().isEmpty())
            .map(row -> Open.of(row, lists))
            .toList());
  }

  List<Command> commands(StandingQuery saved, List<Excused> lists) {
    StandingQuery owned = new StandingQuery(query, saved.query(), saved.revision(), 0, owner);
    return Batches.of(
        groups.stream().map(open -> open.page(lists)).toList(),
        PAGES_PER_COMMAND,
        some -> new PageChange.Restore(owned, some));
  }
}
