package io.leeway.catalog.state;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * When something last happened to each of some sources. Only the latest times are kept, so it must
 * be safe to forget one.
 */
public final class SourceTimes {
  private static final int MAX_SOURCES = 20_000;

  private final long keptForUs;

  /** In the order in which they were recorded. */
  private final Map<String, Long> bySource = new LinkedHashMap<>();

  SourceTimes(long keptForUs) {
    this.keptForUs = keptForUs;
  }

  /**
   * Whether a source's time is known to be after an instant. One that is still to come is a wrong
   * clock's, and shows nothing.
   */
  public boolean isAfter(String source, long instantUs, long nowUs) {
    Long atUs = bySource.get(source);
    return atUs != null && instantUs < atUs && atUs <= nowUs;
  }

  /** Returns a copy that later commands do not change. */
  public SourceTimes copy() {
    SourceTimes copy = new SourceTimes(keptForUs);
    copy.bySource.putAll(bySource);
    return copy;
  }

  void record(String source, long atUs) {
    bySource.remove(source);
    bySource.put(source, atUs);
    Iterator<Long> oldest = bySource.values().iterator();
    while (atUs - oldest.next() > keptForUs || bySource.size() > MAX_SOURCES) {
      oldest.remove();
    }
  }

  void write(WireWriter out) {
    out.list(bySource.entrySet(), (one, o) -> o.text(one.getKey()).signed(one.getValue()));
  }

  void read(WireReader in) {
    for (int left = in.length(); left > 0; left--) {
      bySource.put(in.text(), in.signed());
    }
  }
}
