package io.leeway.catalog.state;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The times that one group of an alert has fired, and that the catalog is not known to record.
 *
 * @param sinceUs the query's, as it fired
 * @param asked the query's text then, or empty if that is not known
 * @param page what is posted for it. It begins at the first time and is dated by the last, and it
 *     excuses the servers that were silent each time
 * @param excusedInAll the same list for all the alert's groups together, which an overflow takes
 * @param isSent whether it pages without waiting any longer for its row
 */
public record Firing(
    String query, long sinceUs, String asked, Page page, Excused excusedInAll, boolean isSent) {

  /** Returns a firing of which only the page is known. */
  public static Firing of(PageChange.Row row) {
    return new Firing(row.query(), row.sinceUs(), "", row.page(), row.page().excused(), true);
  }

  /** Writes firings that are sent. */
  public static void writeAll(List<Firing> firings, WireWriter out) {
    new PageChange.Write(
            firings.stream()
                .map(one -> new PageChange.Row(one.query, one.sinceUs, one.page))
                .toList())
        .write(out);
    firings.forEach(one -> out.shared(one.asked, (text, to) -> to.text(text)));
  }

  public static List<Firing> readAll(WireReader in) {
    List<Firing> firings = new ArrayList<>();
    for (PageChange.Row row : PageChange.Write.read(in).rows()) {
      String asked = in.shared(String.class, WireReader::text);
      firings.add(
          new Firing(row.query(), row.sinceUs(), asked, row.page(), row.page().excused(), true));
    }
    return firings;
  }

  /** Returns one firing for both. Its page has the labels of the one that was sent first. */
  public Firing and(Firing other) {
    Firing first = isSent || !other.isSent ? this : other;
    boolean isOtherLater =
        other.page.atUs() == page.atUs()
            ? other.sinceUs >= sinceUs
            : other.page.atUs() > page.atUs();
    Firing last = isOtherLater ? other : this;
    return new Firing(
        query,
        last.sinceUs,
        last.asked,
        first.page.opened(
            last.page.atUs(), page.excused().among(other.page.excused()), last.page.members()),
        excusedInAll.among(other.excusedInAll),
        first.isSent);
  }

  public Firing sentAs(Page posted) {
    return new Firing(query, sinceUs, asked, posted, excusedInAll, true);
  }

  public Firing excusingEverybody() {
    return new Firing(
        query, sinceUs, asked, page.excusing(Excused.EVERYBODY), Excused.EVERYBODY, isSent);
  }

  /** Returns the same firing for the overflow, which stands in for a group that finds no room. */
  public Firing overflowed() {
    Page shared = Page.none(Page.OVERFLOW).opened(page.atUs(), excusedInAll, page.members());
    return new Firing(query, sinceUs, asked, shared, excusedInAll, false);
  }
}
