package io.leeway.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodySubscriber;
import java.net.http.HttpResponse.BodySubscribers;
import java.net.http.HttpResponse.ResponseInfo;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Receives a document that may not fit in memory. Several attempts may be under way at once, so
 * each has a file of its own beside the final one, and that file's name stands for its body.
 */
final class Drafts implements BodyHandler<byte[]>, AutoCloseable {
  private final Path file;
  private final List<Path> made = new ArrayList<>();
  private boolean isClosed;

  Drafts(Path file) {
    this.file = file.toAbsolutePath();
  }

  @Override
  public synchronized BodySubscriber<byte[]> apply(ResponseInfo reply) {
    if (reply.statusCode() / 100 != 2) {
      return BodySubscribers.ofByteArray();
    } else if (isClosed) {
      return BodySubscribers.replacing(new byte[0]);
    }
    try {
      Path draft = Files.createTempFile(file.resolveSibling(""), ".leeway-", ".tmp");
      made.add(draft);
      return BodySubscribers.mapping(
          BodySubscribers.ofFile(draft, WRITE),
          whole -> whole.getFileName().toString().getBytes(UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Makes the draft that a successful reply's body names the final file. */
  void keep(byte[] body) throws IOException {
    Files.move(file.resolveSibling(new String(body, UTF_8)), file, REPLACE_EXISTING);
  }

  @Override
  public synchronized void close() throws IOException {
    isClosed = true;
    for (Path draft : made) {
      Files.deleteIfExists(draft);
    }
  }
}
