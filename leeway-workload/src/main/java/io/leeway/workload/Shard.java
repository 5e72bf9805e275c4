package io.leeway.workload;

/** One of {@code count} nearly equal runs of consecutive sources, counting from 0. */
public record Shard(int index, int count) {
  public static final Shard WHOLE = new Shard(0, 1);

  public Shard {
    if (index < 0 || index >= count) {
      throw new IllegalArgumentException("shards of N are numbered from 0/N to N-1/N");
    }
  }

  /** Reads what {@link #toString} writes, such as 0/4. */
  public static Shard parse(String text) {
    if (!text.matches("\\d{1,6}/\\d{1,6}")) {
      throw new IllegalArgumentException("a shard is written like 0/4, for the first of four");
    }
    String[] numbers = text.split("/");
    return new Shard(Integer.parseInt(numbers[0]), Integer.parseInt(numbers[1]));
  }

  public int first(int sources) {
    return boundary(index, sources);
  }

  public int size(int sources) {
    return boundary(index + 1, sources) - first(sources);
  }

  public boolean holds(int source, int sources) {
    return first(sources) <= source && source < boundary(index + 1, sources);
  }

  @Override
  public String toString() {
    return index + "/" + count;
  }

  private int boundary(int shard, int sources) {
    return (int) ((long) shard * sources / count);
  }
}
