package io.leeway.agent;

import io.leeway.protocol.join.Credential;
import io.leeway.protocol.join.JoinToken;
import io.leeway.protocol.seal.KeyRing;
import io.leeway.protocol.seal.SecretFile;
import io.leeway.protocol.seal.WholeFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A source's keys, in a file that an operator or the agent itself may replace, and the file of a
 * join token that gets them in the first place. Any thread may call.
 */
final class KeyFile implements Supplier<KeyRing> {
  /** Stands in until the source has joined. No relay knows it. */
  private static final KeyRing NO_KEY = KeyRing.random();

  private final Path file;
  private final @Nullable Path tokenFile;
  private volatile @Nullable SecretFile<KeyRing> keys;

  /** With a token file, either of the two files may be missing. */
  KeyFile(Path file, @Nullable Path tokenFile) throws IOException {
    this.file = file;
    this.tokenFile = tokenFile;
    if (tokenFile == null || Files.exists(file)) {
      keys = SecretFile.watch(file, KeyRing::parse);
    }
  }

  @Override
  public KeyRing get() {
    Supplier<KeyRing> current = keys;
    return current == null ? NO_KEY : current.get();
  }

  boolean isEmpty() {
    return keys == null;
  }

  boolean hasToken() {
    return tokenFile != null;
  }

  /** What to try, in order. The token is read each time, since it may have been replaced. */
  List<Credential> credentials() throws IOException {
    refresh();
    List<Credential> credentials = new ArrayList<>(isEmpty() ? List.of() : Credential.of(get()));
    try {
      if (tokenFile != null) {
        credentials.add(Credential.of(SecretFile.readOnce(tokenFile, JoinToken::parse)));
      }
    } catch (IOException e) {
      if (credentials.isEmpty()) {
        throw new IOException("there is no key in " + file + ", and " + e.getMessage(), e);
      }
    }
    return credentials;
  }

  /** Keys are used only once they are on disk, or a restart would lock the server out of its id. */
  void replace(KeyRing granted) throws IOException {
    try {
      WholeFiles.writeDurably(file, granted.text());
    } catch (IOException e) {
      throw new IOException(
          "cannot save a new key as " + file + ": check that this user may write to its folder", e);
    }
    refresh();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof KeyFile that
        && file.equals(that.file)
        && Objects.equals(tokenFile, that.tokenFile);
  }

  @Override
  public int hashCode() {
    return file.hashCode();
  }

  private void refresh() throws IOException {
    SecretFile<KeyRing> current = keys;
    if (current != null) {
      current.reread();
    } else if (Files.exists(file)) {
      keys = SecretFile.watch(file, KeyRing::parse);
    }
  }

  @Override
  public String toString() {
    return file.toString();
  }
}
