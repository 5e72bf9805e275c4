package io.leeway.core.answer;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;
import java.util.stream.Stream;

/** How many members are missing, the gravest reason why, and the first few by name. */
public record Absence(int count, Reason reason, List<String> names) {
  public static final Absence NONE = new Absence(0, Reason.TOO_WIDE, List.of());
  public static final int MAX_NAMES = 10;

  public static Absence of(String source, Reason reason) {
    return new Absence(1, reason, List.of(source));
  }

  public Absence plus(Absence other) {
    if (count == 0 || other.count == 0) {
      return count == 0 ? other : this;
    }
    return new Absence(
        count + other.count,
        reason.compareTo(other.reason) > 0 ? reason : other.reason,
        names.size() == MAX_NAMES
            ? names
            : Stream.concat(names.stream(), other.names.stream()).limit(MAX_NAMES).toList());
  }

  void write(WireWriter out) {
    out.unsigned(count);
    if (count > 0) {
      out.choice(reason).texts(names);
    }
  }

  static Absence read(WireReader in) {
    int count = in.index();
    return count == 0 ? NONE : new Absence(count, in.choice(Reason.values()), in.texts());
  }
}
