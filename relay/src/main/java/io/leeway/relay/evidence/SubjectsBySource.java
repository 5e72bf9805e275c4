package io.leeway.relay.evidence;

import io.leeway.model.roster.Positions;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;

/**
 * Finds the subjects that each source is in. It indexes only a block of sources at a time, since an
 * index of them all would grow with the subjects times their members.
 */
final class SubjectsBySource {
  private static final int BLOCK = 256;

  private final int[] numbers;
  private final Positions[] members;

  /** For each subject, the first of its members that no block has had yet. */
  private final int[] nextMember;

  private final IntList[] block = new IntList[BLOCK];
  private int blockStart = -BLOCK;

  /** Takes the subjects' numbers, and the members of each. */
  SubjectsBySource(int[] numbers, Positions[] members) {
    this.numbers = numbers;
    this.members = members;
    this.nextMember = new int[numbers.length];
    Arrays.setAll(block, source -> new IntArrayList());
  }

  /**
   * Returns the numbers of a source's subjects, in the order in which they were given. Sources must
   * be asked for in rising order.
   */
  IntList of(int source) {
    while (source >= blockStart + BLOCK) {
      indexNextBlock();
    }
    return block[source - blockStart];
  }

  private void indexNextBlock() {
    blockStart += BLOCK;
    Arrays.stream(block).forEach(IntList::clear);
    for (int subject = 0; subject < numbers.length; subject++) {
      Positions sources = members[subject];
      int member = nextMember[subject];
      for (; member < sources.size() && sources.get(member) < blockStart + BLOCK; member++) {
        block[sources.get(member) - blockStart].add(numbers[subject]);
      }
      nextMember[subject] = member;
    }
  }
}
