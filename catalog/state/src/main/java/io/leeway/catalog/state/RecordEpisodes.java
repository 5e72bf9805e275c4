package io.leeway.catalog.state;

import io.leeway.protocol.wire.Versions;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/** A coordinator begins, narrows or ends some of the {@link Episodes}. */
public record RecordEpisodes(List<Change> changes) implements Command {
  /**
   * A change counts only if the query still asks the same, and the episode follows the version that
   * the catalog has. So whatever was decided on an older state is ignored.
   *
   * @param sinceUs the query's
   * @param isOverflow whether the episode is the query's {@link Episodes.OfQuery#overflow}
   */
  public record Change(String query, long sinceUs, boolean isOverflow, Episode episode) {
    public static Change of(StandingQuery query, Episode episode) {
      return new Change(query.id(), query.sinceUs(), false, episode);
    }

    public static Change ofOverflow(StandingQuery query, Episode overflow) {
      return new Change(query.id(), query.sinceUs(), true, overflow);
    }
  }

  @Override
  public int minVersion() {
    return Versions.V6;
  }

  @Override
  public void write(WireWriter out) {
    out.list(
        changes,
        (change, o) ->
            change.episode.write(
                o.text(change.query).signed(change.sinceUs).flag(change.isOverflow)));
  }

  static RecordEpisodes read(WireReader in) {
    return new RecordEpisodes(
        in.list(i -> new Change(i.text(), i.signed(), i.flag(), Episode.read(i))));
  }
}
