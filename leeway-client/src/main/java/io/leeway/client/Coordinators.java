package io.leeway.client;

import java.net.URI;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The coordinators that a client may use, in order of preference. One that fails goes to the back,
 * so it is not tried again until all the others have failed too. Any thread may call.
 */
final class Coordinators {
  private final Set<URI> line;

  Coordinators(List<URI> addresses) {
    if (addresses.isEmpty()) {
      throw new IllegalArgumentException("give the address of at least one coordinator");
    }
    for (URI address : addresses) {
      String scheme = address.getScheme();
      if (address.getHost() == null || !("http".equals(scheme) || "https".equals(scheme))) {
        throw new IllegalArgumentException(
            "'"
                + address
                + "' is not a coordinator's address: give one like http://127.0.0.1:7400");
      }
    }
    line = new LinkedHashSet<>(addresses);
  }

  synchronized List<URI> inOrder() {
    return List.copyOf(line);
  }

  synchronized void failed(URI coordinator) {
    line.remove(coordinator);
    line.add(coordinator);
  }

  synchronized int count() {
    return line.size();
  }
}
