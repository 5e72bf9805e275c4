package io.leeway.server.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.leeway.server.store.Spans.Span;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShelfTest {
  private static final long PERIOD = 100;
  private static final Shelf.Sealing NOTHING = sealing(false);

  @TempDir Path folder;
  private final List<String> damaged = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noChangedByteGivesAWrongEntryOrLosesOneUnreported(boolean isSealed) throws IOException {
    List<Entry> written = write(isSealed);
    Path file = onlyFile();
    byte[] sound = Files.readAllBytes(file);

    for (int at = 0; at < sound.length; at++) {
      byte[] bytes = sound.clone();
      bytes[at] ^= 0x41;
      Files.write(file, bytes);
      damaged.clear();
      List<Entry> read = readAll();

      assertThat(written).containsAll(read);
      // A log's last record cannot be told from one that a crash has torn.
      if (damaged.isEmpty()) {
        assertThat(read).containsAll(written.subList(0, written.size() - (isSealed ? 0 : 1)));
      } else if (!isSealed && at >= Long.BYTES) {
        assertThat(read).hasSize(written.size() - 1);
      }
    }
  }

  @Test
  void aLogThatACrashHasCutGoesOnAfterItsLastWholeEntry() throws IOException {
    List<Entry> written = write(false);
    byte[] whole = Files.readAllBytes(onlyFile());
    Files.write(onlyFile(), Arrays.copyOf(whole, whole.length - 3));

    Shelf shelf = open();
    shelf.append(List.of(written.get(written.size() - 1)));
    shelf.close();

    assertThat(readAll()).containsExactlyInAnyOrderElementsOf(written);
    assertThat(damaged).isEmpty();
  }

  @Test
  void aLogThatCouldNotBeSealedIsKeptAndSealedLater() throws IOException {
    List<Entry> written = write(false);
    Shelf shelf = open();
    shelf.advanceTo(PERIOD);

    assertThatIOException().isThrownBy(() -> shelf.sealNext(sealing(true)));
    assertThat(shelf.sealNext(NOTHING)).isTrue();
    shelf.close();

    assertThat(onlyFile()).hasExtension("table");
    assertThat(readAll()).containsExactlyInAnyOrderElementsOf(written);
  }

  @Test
  void aReadMissesNothingWhileItsFilesAreSealed() throws IOException {
    Shelf shelf = open();
    for (int period = 0; period < 60; period++) {
      shelf.advanceTo(period * PERIOD);
      shelf.append(IntStream.range(0, 200).mapToObj(n -> entry("k" + n, n)).toList());
    }
    CompletableFuture<Void> sealed = CompletableFuture.runAsync(() -> sealAll(shelf));

    do {
      assertThat(read(shelf, "k150").size()).isGreaterThanOrEqualTo(60);
    } while (!sealed.isDone());
    sealed.join();
    shelf.close();
  }

  @Test
  void spansAgreeWithASetOfBits() {
    SplittableRandom random = new SplittableRandom(1);
    for (int trial = 0; trial < 500; trial++) {
      Spans spans = Spans.of(0, 60);
      BitSet bits = new BitSet();
      bits.set(0, 60);
      for (int round = 0; round < 3; round++) {
        List<Span> cuts = new ArrayList<>();
        for (int from : random.ints(4, 0, 64).toArray()) {
          int until = from + random.nextInt(12);
          cuts.add(new Span(from, until));
          bits.clear(from, until);
        }
        spans = spans.without(cuts);
        for (int from = 0; from < 64; from++) {
          int until = from + random.nextInt(4);
          assertThat(spans.intersects(from, until)).isEqualTo(!bits.get(from, until).isEmpty());
        }
      }
    }
  }

  private static void sealAll(Shelf shelf) {
    try {
      while (shelf.sealNext(NOTHING)) {
        Thread.yield();
      }
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  private Shelf open() throws IOException {
    return Shelf.open(folder, PERIOD, 100 * PERIOD, 1 << 20, 1 << 30, damaged::add);
  }

  private List<Entry> write(boolean isSealed) throws IOException {
    List<Entry> entries = IntStream.range(0, 9).mapToObj(n -> entry("k" + n % 3, n)).toList();
    Shelf shelf = open();
    shelf.append(entries);
    if (isSealed) {
      shelf.advanceTo(PERIOD);
      shelf.sealNext(NOTHING);
    }
    shelf.close();
    return entries;
  }

  private List<Entry> readAll() throws IOException {
    Shelf shelf = open();
    List<Entry> all = new ArrayList<>();
    for (String key : List.of("k0", "k1", "k2")) {
      all.addAll(read(shelf, key));
    }
    shelf.close();
    return all;
  }

  private List<Entry> read(Shelf shelf, String key) throws IOException {
    List<Entry> found = new ArrayList<>();
    shelf.read(
        key,
        new Entry.Visitor() {
          @Override
          public boolean wants(long fromUs, long untilUs) {
            return true;
          }

          @Override
          public void visit(Entry entry) {
            found.add(entry);
          }

          @Override
          public void onDamage(String file) {
            damaged.add(file);
          }
        });
    return found;
  }

  private Path onlyFile() throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      List<Path> all = files.toList();
      assertThat(all).hasSize(1);
      return all.get(0);
    }
  }

  private static Entry entry(String key, int number) {
    return new Entry(key, "owner", number, number + 1, new byte[] {(byte) number, 2, 3});
  }

  private static Shelf.Sealing sealing(boolean fails) {
    return new Shelf.Sealing() {
      @Override
      public void add(Entry entry) {}

      @Override
      public void finish(long periodFromUs) throws IOException {
        if (fails) {
          throw new IOException("no space left on device");
        }
      }
    };
  }
}
