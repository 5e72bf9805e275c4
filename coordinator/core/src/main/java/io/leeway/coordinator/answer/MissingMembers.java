package io.leeway.coordinator.answer;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;
import java.util.stream.Stream;

/** How many members are missing, the gravest reason why, and the first few by name. */
public record MissingMembers(int count, Reason reason, List<String> names) {
  public static final MissingMembers NONE = new MissingMembers(0, Reason.TOO_WIDE, List.of());
  public static final int MAX_NAMES = 10;

  public static MissingMembers of(String source, Reason reason) {
    return new MissingMembers(1, reason, List.of(source));
  }

  public MissingMembers plus(MissingMembers other) {
    if (count == 0 || other.count == 0) {
      return count == 0 ? other : this;
    }
    return new MissingMembers(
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

  static MissingMembers read(WireReader in) {
    int count = in.index();
    return count == 0 ? NONE : new MissingMembers(count, in.choice(Reason.values()), in.texts());
  }
}
