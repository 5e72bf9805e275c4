package io.leeway.catalog.state;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;
import java.util.SortedMap;

/** A command that changes the {@link Pages}. */
public sealed interface PageChange extends Command {
  /**
   * One query's row.
   *
   * @param sinceUs the query's, so that the row counts only while the query asks the same
   */
  record Row(String query, long sinceUs, Page page) {
    public static Row of(StandingQuery query, Page page) {
      return new Row(query.id(), query.sinceUs(), page);
    }

    private void write(WireWriter out) {
      page.write(out.text(query).signed(sinceUs));
    }

    private static Row read(WireReader in) {
      return new Row(in.text(), in.signed(), Page.read(in));
    }
  }

  /** Replaces each row that still has the version of its replacement. */
  record Write(List<Row> rows) implements PageChange {
    @Override
    public void write(WireWriter out) {
      out.list(rows, Row::write);
    }

    public static Write read(WireReader in) {
      return new Write(in.list(Row::read));
    }
  }

  /** Changes only the servers that rows name, and leaves their versions as they are. */
  record NameServers(List<Row> rows) implements PageChange {
    @Override
    public void write(WireWriter out) {
      out.list(rows, Row::write);
    }

    static NameServers read(WireReader in) {
      return new NameServers(in.list(Row::read));
    }
  }

  /** Raises the counts of senders that active rows have, and leaves their versions as they are. */
  record CountSenders(List<Row> rows) implements PageChange {
    @Override
    public void write(WireWriter out) {
      out.list(rows, Row::write);
    }

    static CountSenders read(WireReader in) {
      return new CountSenders(in.list(Row::read));
    }
  }

  /**
   * Brings back pages from a backup. They come before their query, so that it is never answered
   * without them, and they count only while its id is free.
   */
  record Restore(StandingQuery query, List<Page> pages) implements PageChange {
    @Override
    public void write(WireWriter out) {
      query.write(out);
      out.list(pages, Page::write);
    }

    static Restore read(WireReader in) {
      return new Restore(StandingQuery.read(in), in.list(Page::read));
    }
  }

  /** A coordinator has started that adds these labels to every page. */
  record UseLabels(SortedMap<String, String> labels) implements PageChange {
    @Override
    public void write(WireWriter out) {
      out.labels(labels);
    }

    static UseLabels read(WireReader in) {
      return new UseLabels(in.labels());
    }
  }

  /** Logs of version 11 have this. It no longer has any effect, since profiles tell the same. */
  record ExplainAbsence(String query, String server) implements PageChange {
    @Override
    public void write(WireWriter out) {
      out.text(query).text(server);
    }

    static ExplainAbsence read(WireReader in) {
      return new ExplainAbsence(in.text(), in.text());
    }
  }

  /** A coordinator is about to post the ends with these versions, in a request with a random id. */
  record BeginPost(long post, List<Long> versions) implements PageChange {
    @Override
    public void write(WireWriter out) {
      out.fixed64(post).list(versions, (version, o) -> o.unsigned(version));
    }

    static BeginPost read(WireReader in) {
      return new BeginPost(in.fixed64(), in.list(WireReader::unsigned));
    }
  }

  /**
   * A post of ends is no longer on its way. It names the Alertmanager that took it, or none if it
   * was refused or never sent.
   */
  record SettlePost(long post, String receiver) implements PageChange {
    @Override
    public void write(WireWriter out) {
      out.fixed64(post).text(receiver);
    }

    static SettlePost read(WireReader in) {
      return new SettlePost(in.fixed64(), in.text());
    }
  }
}
