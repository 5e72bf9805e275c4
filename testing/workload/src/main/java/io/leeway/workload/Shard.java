package io.leeway.workload;

import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One of {@code count} nearly equal runs of consecutive sources, counting from 0.
 *
 * @param region if given, only that region's sources are divided
 */
public record Shard(int index, int count, @Nullable String region) {
  public static final Shard WHOLE = new Shard(0, 1);

  private static final Pattern TEXT = Pattern.compile("(\\d{1,6})/(\\d{1,6})(?:@(.+))?");

  public Shard {
    if (index < 0 || index >= count) {
      throw new IllegalArgumentException("shards of N are numbered from 0/N to N-1/N");
    }
  }

  public Shard(int index, int count) {
    this(index, count, null);
  }

  /** Reads what {@link #toString} writes, such as 0/4 or 0/2@eu-west. */
  public static Shard parse(String text) {
    Matcher parts = TEXT.matcher(text);
    if (!parts.matches()) {
      throw new IllegalArgumentException("a shard is written like 0/4, for the first of four");
    }
    return new Shard(
        Integer.parseInt(parts.group(1)), Integer.parseInt(parts.group(2)), parts.group(3));
  }

  /** The indexes of its sources, ascending. */
  public int[] sources(Fleet fleet) {
    int[] all =
        region == null ? IntStream.range(0, fleet.size()).toArray() : fleet.inRegion(region);
    return Arrays.copyOfRange(all, boundary(index, all.length), boundary(index + 1, all.length));
  }

  /** Tells it from the other shards of a run, in a file's name. */
  public String name() {
    return region == null ? String.valueOf(index) : region + "-" + index;
  }

  @Override
  public String toString() {
    return index + "/" + count + (region == null ? "" : "@" + region);
  }

  private int boundary(int shard, int sources) {
    return (int) ((long) shard * sources / count);
  }
}
