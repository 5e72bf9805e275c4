package io.leeway.server.store;

import java.io.IOException;
import java.util.Collection;

/** One file of a shelf. Any thread may read it. */
interface Segment {
  CheckedFile file();

  /** Returns whether the visitor wants anything of the time that it has entries for. */
  boolean isWantedBy(Entry.Visitor visitor);

  Collection<String> keys(Entry.Visitor visitor) throws IOException;

  /** Shows a key's entries in the order of their starts, and then of their arrival. */
  void read(String key, Entry.Visitor visitor) throws IOException;
}
