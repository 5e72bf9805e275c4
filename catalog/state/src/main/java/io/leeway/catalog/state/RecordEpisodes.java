package io.leeway.catalog.state;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator begins, narrows or ends some of the {@link Episodes}. The three lists are applied
 * in their order.
 */
public record RecordEpisodes(List<Change> changes, List<Firing> firings, List<Lifting> liftings)
    implements Command {
  public RecordEpisodes(List<Change> changes) {
    this(changes, List.of(), List.of());
  }

  /** The slots of this mark are no longer needed in the query's mark of the same writer. */
  public record Lifting(String query, FiringMark mark) {
    private static final int BYTES_BESIDES_SCOPE = 40;

    /** About what it adds to a write, in bytes. */
    public long size() {
      return BYTES_BESIDES_SCOPE + query.length() + mark.scope().size();
    }
  }

  /**
   * A change counts only if the query still asks the same, and the episode follows the version that
   * the catalog has. So whatever was decided on an older state is ignored.
   *
   * @param sinceUs the query's
   * @param scope null unless the episode is the query's {@link Episodes.OfQuery#overflow}
   */
  public record Change(String query, long sinceUs, @Nullable OverflowScope scope, Episode episode) {
    public static Change of(StandingQuery query, Episode episode) {
      return new Change(query.id(), query.sinceUs(), null, episode);
    }

    public static Change ofOverflow(StandingQuery query, Episode overflow, OverflowScope scope) {
      return new Change(query.id(), query.sinceUs(), scope, overflow);
    }

    /** About what it adds to a write, in bytes. */
    public long size() {
      return episode.size() + (scope == null ? 0 : scope.size());
    }
  }

  @Override
  public void write(WireWriter out) {
    out.list(
        changes,
        (change, o) ->
            change.episode.write(
                o.text(change.query)
                    .signed(change.sinceUs)
                    .optional(change.scope, OverflowScope::write)));
    out.list(firings, Firing::write);
    out.list(liftings, (lifting, o) -> lifting.mark.write(o.text(lifting.query)));
  }

  static RecordEpisodes read(WireReader in) {
    return new RecordEpisodes(
        in.list(
            i ->
                new Change(i.text(), i.signed(), i.optional(OverflowScope::read), Episode.read(i))),
        in.list(Firing::read),
        in.list(i -> new Lifting(i.text(), FiringMark.read(i))));
  }
}
