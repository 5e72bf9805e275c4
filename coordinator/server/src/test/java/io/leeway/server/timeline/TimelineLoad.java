package io.leeway.server.timeline;

import static io.leeway.server.timeline.Answers.BEAT;
import static io.leeway.server.timeline.Answers.DAY;
import static io.leeway.server.timeline.Answers.HOUR;
import static io.leeway.server.timeline.Answers.MINUTE;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Result;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Measures the timeline with 6,000 queries, of which 850 have 20 groups. Every value changes at
 * every beat. One query in twenty is widened at a third of its beats, and the rest at one in 5,000.
 * See journal/timeline.md.
 *
 * <pre>
 * TimelineLoad FOLDER beats   gives 65 minutes of beats as fast as they are taken, and prints costs
 * TimelineLoad FOLDER month   fills FOLDER/c1 with 35 days up to now, for a coordinator to serve
 * </pre>
 */
final class TimelineLoad {
  private static final int QUERIES = 6_000;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final SplittableRandom random = new SplittableRandom();
  private final Timelines all;

  private TimelineLoad(Timelines all) {
    this.all = all;
  }

  public static void main(String[] arguments) throws IOException {
    try (Timelines all = new Timelines(Path.of(arguments[0]))) {
      all.start("c1");
      if (arguments[1].equals("month")) {
        new TimelineLoad(all).fillMonth();
      } else {
        new TimelineLoad(all).measureBeats();
      }
    }
  }

  private void measureBeats() throws IOException {
    all.start("c2");
    long spanUs = 65 * MINUTE;
    long callerNs = 0;
    for (long atUs = Answers.START; atUs < Answers.START + spanUs; atUs += BEAT) {
      List<Answer> answers = answersAt(atUs, 3_000_000, QUERIES);
      long beforeNs = THREADS.getCurrentThreadCpuTime();
      all.give("c1", answers);
      callerNs += THREADS.getCurrentThreadCpuTime() - beforeNs;
      all.settle();
    }
    Map<String, Double> cores = new TreeMap<>(Map.of("caller", callerNs / 1e3 / spanUs));
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      if (thread.getName().startsWith("timeline-")) {
        double share = THREADS.getThreadCpuTime(thread.getId()) / 1e3 / spanUs;
        cores.merge(thread.getName().replaceAll("-\\d+", ""), share, Double::sum);
      }
    }
    cores.forEach((name, share) -> System.out.printf("%s: %.5f cores%n", name, share));
    System.out.printf("sent: %.0f bytes a second%n", all.bytesSent.get() * 1e6 / spanUs);
    System.out.println("troubles: " + all.get("c1").troubles());
    all.give("c1", answersAt(Answers.START + DAY, 3_000_000, 1));
    all.settle();
    for (Kind kind : Kind.values()) {
      long bytes = bytesIn(all.folderOf("c1").resolve(kind.name().toLowerCase(Locale.ROOT)));
      long ofUs = kind == Kind.HOURS ? 2 * HOUR : spanUs;
      System.out.printf("%s: %.2f GB when full%n", kind, bytes / 1e9 * kind.keptUs / ofUs);
    }
  }

  /** Every query has an answer an hour, and the first eight have all that would be kept. */
  private void fillMonth() {
    long nowUs = System.currentTimeMillis() * 1_000;
    long atUs = (nowUs - 35 * DAY) / HOUR * HOUR;
    while (atUs < nowUs) {
      long stepUs = atUs < nowUs - 2 * DAY ? HOUR : atUs < nowUs - 2 * HOUR ? MINUTE : BEAT;
      all.give("c1", answersAt(atUs, stepUs + BEAT / 2, atUs % HOUR == 0 ? QUERIES : 8));
      if (atUs % HOUR == 0) {
        all.settle();
      }
      atUs += stepUs;
    }
    all.settle();
  }

  private List<Answer> answersAt(long atUs, long lifeUs, int queries) {
    List<Answer> answers = new ArrayList<>(queries);
    for (int query = 0; query < queries; query++) {
      boolean isWidened = random.nextInt(query % 20 == 19 ? 3 : 5_000) == 0;
      List<Answer.Group> groups = new ArrayList<>();
      for (int group = 0; query % 7 == 0 && query < 7 * 850 && group < 20; group++) {
        groups.add(Answers.site("site-" + group, resultAt(atUs, query + group, isWidened)));
      }
      Result whole = resultAt(atUs, query, isWidened);
      answers.add(new Answer("q" + query, 7, atUs, atUs + lifeUs, whole, groups));
    }
    return answers;
  }

  private Result resultAt(long atUs, int size, boolean isWidened) {
    double tide = 2 + Math.sin(2 * Math.PI * atUs / DAY);
    double value = 100 * (1 + size) * tide * (1 + random.nextDouble() / 50);
    return isWidened
        ? Answers.widened(value)
        : Answers.bounded(value, value * random.nextDouble() / 100);
  }

  private static long bytesIn(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.mapToLong(file -> file.toFile().length()).sum();
    }
  }
}
