package io.leeway.workload.files;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectReader;
import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A file with one JSON object on each line. */
public record JsonLines<T>(Path path, Class<T> type) {

  /** All the rows, or none if there is no such file. */
  public List<T> read() throws IOException {
    List<T> rows = new ArrayList<>();
    if (!Files.exists(path)) {
      return rows;
    }
    ObjectReader parser = Json.MAPPER.readerFor(type);
    try (BufferedReader lines = Files.newBufferedReader(path)) {
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        if (!line.isBlank()) {
          rows.add(parser.readValue(line));
        }
      }
    } catch (JsonProcessingException e) {
      throw new IOException(
          "%s, row %d: %s".formatted(path, rows.size() + 1, e.getOriginalMessage()), e);
    }
    return rows;
  }

  /** Replaces the file. */
  public void write(Iterable<? extends T> rows) throws IOException {
    try (Writer<T> writer = writer()) {
      rows.forEach(writer::add);
    }
  }

  /** Replaces the file with the rows that are then added. */
  public Writer<T> writer() throws IOException {
    return new Writer<>(Files.newBufferedWriter(path));
  }

  /** Adds rows to the file, from any thread. */
  public static final class Writer<T> implements Closeable {
    private final BufferedWriter out;

    private Writer(BufferedWriter out) {
      this.out = out;
    }

    public void add(T row) {
      try {
        out.write(Json.text(row) + "\n");
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    /** Adds a row that must outlast this process. */
    public void addAtOnce(T row) throws IOException {
      add(row);
      flush();
    }

    public void flush() throws IOException {
      out.flush();
    }

    @Override
    public void close() throws IOException {
      out.close();
    }
  }
}
