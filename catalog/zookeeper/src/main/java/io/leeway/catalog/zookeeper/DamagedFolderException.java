package io.leeway.catalog.zookeeper;

import java.io.IOException;

/** A member's files can be read, but they do not hold the history that they claim to. */
final class DamagedFolderException extends IOException {
  private static final long serialVersionUID = 1;

  DamagedFolderException(String message) {
    super(message);
  }
}
