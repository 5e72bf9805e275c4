package io.leeway.client;

import java.net.URI;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The coordinators that a client may use, in order of preference. One that fails goes to the back,
 * so it is not tried again until all the others have failed too, or a watch finds that the
 * favourite is back. Any thread may call.
 */
final class Coordinators {
  private final Set<URI> line;
  private final URI favourite;
  private final long absenceUs;

  /**
   * Makes a line.
   *
   * @param absenceUs the least time for which a watch stays away from the favourite
   */
  Coordinators(List<URI> addresses, long absenceUs) {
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
    favourite = addresses.get(0);
    this.absenceUs = absenceUs;
  }

  /** The first that was given. Unless watches return to it, restarts herd them all onto one. */
  URI favourite() {
    return favourite;
  }

  /** Random, so that a coordinator which has just started is not met by all its clients at once. */
  long drawAbsenceUs() {
    return ThreadLocalRandom.current().nextLong(absenceUs, 3 * absenceUs);
  }

  synchronized void favouriteIsBack() {
    List<URI> others = List.copyOf(line);
    line.clear();
    line.add(favourite);
    line.addAll(others);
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
