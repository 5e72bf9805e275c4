package io.leeway.agent.series;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/** When each of a feed's recent scrapes was taken. Scrapes are numbered in their order. */
final class Timeline {
  static final int SCRAPES_PER_CHUNK = 64;

  /** Each full chunk has the times of so many scrapes, as changes from those before. */
  private final List<byte[]> full = new ArrayList<>(0);

  private WireWriter open = new WireWriter();
  private long next;
  private long atUs;
  private long wallLeadUs;
  private long maxAgeUs;

  /** Reads what {@link #write} wrote. */
  static Timeline read(WireReader in, Feed feed) {
    Timeline timeline = new Timeline();
    timeline.next = in.unsigned();
    in.list(WireReader::bytes).forEach(chunk -> decode(chunk, feed).forEach(timeline::add));
    return timeline;
  }

  void write(WireWriter out) {
    out.unsigned(first()).unsigned(full.size() + 1L);
    full.forEach(out::bytes);
    out.bytes(open.toBytes());
  }

  /** Returns the number of the oldest scrape that it has. */
  long first() {
    return (next / SCRAPES_PER_CHUNK - full.size()) * SCRAPES_PER_CHUNK;
  }

  /** Returns the number that the next scrape will have. */
  long next() {
    return next;
  }

  long lastAtUs() {
    return atUs;
  }

  void add(ScrapeContext scrape) {
    if (open.size() == 0) {
      atUs = 0;
      wallLeadUs = 0;
      maxAgeUs = 0;
    }
    open.signed(scrape.atUs() - atUs).signed(scrape.doubtUs()).flag(scrape.followsLoss());
    open.signed(scrape.wallUs() - scrape.atUs() - wallLeadUs).signed(scrape.maxAgeUs() - maxAgeUs);
    atUs = scrape.atUs();
    wallLeadUs = scrape.wallUs() - atUs;
    maxAgeUs = scrape.maxAgeUs();
    if (++next % SCRAPES_PER_CHUNK == 0) {
      full.add(open.toBytes());
      open = new WireWriter();
    }
  }

  /** Frees the chunks that hold nothing since a time, and any beyond so many scrapes. */
  void expire(long sinceUs, int mostScrapes) {
    while (full.size() > 1
        && (startUsOf(1) <= sinceUs || full.size() > mostScrapes / SCRAPES_PER_CHUNK)) {
      full.remove(0);
    }
  }

  /** Returns the number of the last scrape at or before a time, but none below the least. */
  long lastUntil(long untilUs, long least, Feed feed) {
    List<ScrapeContext> chunk = List.of();
    for (long number = next - 1; number > least; number--) {
      int index = (int) (number % SCRAPES_PER_CHUNK);
      chunk = chunk.isEmpty() || index == SCRAPES_PER_CHUNK - 1 ? chunkOf(number, feed) : chunk;
      if (chunk.get(index).atUs() <= untilUs) {
        return number;
      }
    }
    return least;
  }

  /** Returns all the scrapes of the chunk that has this one. */
  List<ScrapeContext> chunkOf(long number, Feed feed) {
    int index = (int) ((number - first()) / SCRAPES_PER_CHUNK);
    return decode(index < full.size() ? full.get(index) : open.toBytes(), feed);
  }

  private long startUsOf(int chunk) {
    return WireReader.ofTrusted(full.get(chunk)).signed();
  }

  private static List<ScrapeContext> decode(byte[] chunk, Feed feed) {
    List<ScrapeContext> scrapes = new ArrayList<>();
    long atUs = 0;
    long wallLeadUs = 0;
    long maxAgeUs = 0;
    for (WireReader in = WireReader.ofTrusted(chunk); in.hasRemaining(); ) {
      atUs += in.signed();
      long doubtUs = in.signed();
      boolean followsLoss = in.flag();
      wallLeadUs += in.signed();
      maxAgeUs += in.signed();
      scrapes.add(new ScrapeContext(feed, atUs, doubtUs, atUs + wallLeadUs, maxAgeUs, followsLoss));
    }
    return scrapes;
  }
}
