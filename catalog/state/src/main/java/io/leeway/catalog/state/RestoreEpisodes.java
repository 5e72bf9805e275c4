package io.leeway.catalog.state;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * Brings back open episodes from a backup. They come before their query, so that it is never
 * answered without them, and they count only while its id is free.
 *
 * @param query with the owner whose room they take
 */
public record RestoreEpisodes(StandingQuery query, RecordEpisodes episodes) implements Command {
  @Override
  public void write(WireWriter out) {
    query.write(out);
    episodes.write(out);
  }

  static RestoreEpisodes read(WireReader in) {
    return new RestoreEpisodes(StandingQuery.read(in), RecordEpisodes.read(in));
  }
}
