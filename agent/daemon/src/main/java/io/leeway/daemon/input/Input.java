package io.leeway.daemon.input;

import io.leeway.agent.series.SeriesStore;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Something to read numbers from. It holds nothing until opened, and one thread reads it. */
public interface Input extends AutoCloseable {
  /** What to call it in logs. */
  String name();

  /**
   * All that it was made with. A reload keeps an input whose settings are equal to the new ones.
   */
  default Object settings() {
    return this;
  }

  /** Its gauges, which are named in advance. */
  List<String> metrics();

  /** The most that some of its metrics can ever be, as far as the host can tell now. */
  default Map<String, Double> limits() {
    return Map.of();
  }

  /** How often it is read, if that is not at the agent's interval. */
  default Optional<Duration> interval() {
    return Optional.empty();
  }

  /** The longest that a read may take, if that is not its interval. */
  default Optional<Duration> timeout() {
    return Optional.empty();
  }

  /**
   * Throws if what it reads does not answer. It needs no opening, and disturbs no other agent.
   *
   * @return what an operator should know all the same, such as a limit that it is over
   */
  default List<String> check() throws IOException {
    return List.of();
  }

  /** Takes what it must hold from the start, such as a port. */
  default void open() throws IOException {}

  /** Whether it has labelled series too, which are not named in advance. */
  default boolean hasSeries() {
    return false;
  }

  /** Adds the feeds of those series. Called once, before it is read. */
  default void addFeeds(SeriesStore store) {}

  /**
   * Goes on with the feeds of an input that a reload has stopped, if that read the same series. It
   * returns whether it does, and then neither adds nor removes any feeds.
   */
  default boolean takeOverFeeds(Input stopped) {
    return false;
  }

  /** Sets how much memory its series may take. Any thread may call. */
  default void limitBytes(long most) {}

  /** Lets its series take more than that, while the memory is to spare. Any thread may call. */
  default void borrowFrom(SpareMemory spare) {}

  /** Closes its feeds, once the daemon has been told to do without it. */
  default void removeFeeds() {}

  /**
   * Puts the values that it knows now into the sample, and leaves the others out.
   *
   * @throws IOException to say why some are left out; those already put in still count
   */
  void read(InputSample sample) throws IOException;

  /** Hands its series to its feeds. Called after each read, when no beat is at hand. */
  default void publish(InputSample sample) {}

  /** Frees what it holds. Any thread may call, more than once, and during a read. */
  @Override
  default void close() {}
}
