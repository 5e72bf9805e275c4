package io.leeway.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.APPEND;

import java.io.IOException;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodySubscriber;
import java.net.http.HttpResponse.BodySubscribers;
import java.net.http.HttpResponse.ResponseInfo;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Receives a document that may not fit in memory. Several attempts may be under way at once, so
 * each has a file of its own beside the final one, and that file's name stands for its body.
 *
 * <p>A failure of the disk is kept for {@link #keep}. If it failed the attempt, it would be taken
 * for the coordinator's, and each would be asked for the document again until the timeout.
 */
final class Drafts implements BodyHandler<byte[]>, AutoCloseable {
  private final Path file;
  private final List<Path> made = new ArrayList<>();
  private @Nullable IOException failure;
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
          BodySubscribers.ofByteArrayConsumer(
              piece -> piece.ifPresent(bytes -> append(draft, bytes))),
          whole -> draft.getFileName().toString().getBytes(UTF_8));
    } catch (IOException e) {
      failure = e;
      return BodySubscribers.replacing(new byte[0]);
    }
  }

  /** Makes the draft that a successful reply's body names the final file. */
  synchronized void keep(byte[] body) throws IOException {
    if (failure != null) {
      throw new IOException(
          "cannot write in %s: %s".formatted(file.getParent(), failure.getMessage()), failure);
    }
    Files.move(file.resolveSibling(new String(body, UTF_8)), file, REPLACE_EXISTING);
  }

  @Override
  public synchronized void close() throws IOException {
    isClosed = true;
    for (Path draft : made) {
      Files.deleteIfExists(draft);
    }
  }

  private synchronized void append(Path draft, byte[] bytes) {
    try {
      if (failure == null && !isClosed) {
        Files.write(draft, bytes, APPEND);
      }
    } catch (IOException e) {
      failure = e;
    }
  }
}
