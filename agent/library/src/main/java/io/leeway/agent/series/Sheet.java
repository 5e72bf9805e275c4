package io.leeway.agent.series;

import io.leeway.agent.series.SeriesStore.Reader;
import io.leeway.protocol.keyed.Readings;
import io.leeway.protocol.expression.Unknown;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the expressions of one report after another. It remembers where on a {@link Tape} each
 * one's results are, and so asks an expression's own reader only when that has changed.
 */
public final class Sheet {
  /** An expression's id, the number of the token that it is charged to, and its reader. */
  public record Line(long id, int token, Reader reader) {}

  // Each line has these numbers.
  private static final int ID = 0;
  private static final int TOKEN = 1;
  private static final int START = 2;
  private static final int COUNT = 3;
  private static final int FIELDS = 4;

  private final long[] numbers;
  private final @Nullable Tape[] tapes;
  private final Reader[] readers;

  public Sheet(List<Line> lines) {
    numbers = new long[FIELDS * lines.size()];
    tapes = new @Nullable Tape[lines.size()];
    readers = new Reader[lines.size()];
    for (int i = 0; i < readers.length; i++) {
      numbers[FIELDS * i + ID] = lines.get(i).id();
      numbers[FIELDS * i + TOKEN] = lines.get(i).token();
      readers[i] = lines.get(i).reader();
    }
  }

  /** Adds a row for each line, for an instant between two readings of the monotonic clock. */
  public void read(long fromUs, long untilUs, Readings into) {
    for (int line = 0, at = 0; line < tapes.length; line++, at += FIELDS) {
      Tape tape = tapes[line];
      int start = (int) numbers[at + START];
      int count = (int) numbers[at + COUNT];
      Unknown reason = null;
      if (tape == null || !tape.read(fromUs, untilUs, start, count, into.values())) {
        reason = readers[line].read(fromUs, untilUs, into.values());
        findTape(line);
      }
      into.close(numbers[at + ID], (int) numbers[at + TOKEN], reason);
    }
  }

  private void findTape(int line) {
    Tape.Part part = readers[line] instanceof ResultLog.Reader own ? own.log().tape() : null;
    tapes[line] = part == null ? null : part.tape();
    if (part != null) {
      numbers[FIELDS * line + START] = part.start();
      numbers[FIELDS * line + COUNT] = part.count();
    }
  }
}
