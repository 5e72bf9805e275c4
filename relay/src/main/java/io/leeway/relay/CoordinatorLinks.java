package io.leeway.relay;

import static io.leeway.protocol.time.LivenessTimes.RETRY_US;
import static java.util.Objects.requireNonNull;

import io.leeway.link.Link;
import io.leeway.link.RelayHello;
import io.leeway.link.Route;
import io.leeway.relay.CoordinatorLink.State;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a relay's links to the coordinators that its route names. While neither the owner nor the
 * successor answers, it also dials the others in turn, until one does and tells it the route.
 */
final class CoordinatorLinks {
  private static final Logger LOG = LoggerFactory.getLogger(CoordinatorLinks.class);

  private final RelayConfig config;
  private final Link.Dialer dialer;
  private final RandomGenerator random;
  private final List<CoordinatorLink> links = new ArrayList<>();
  private final Deque<String> searchOrder = new ArrayDeque<>();
  private final Map<String, Long> redialAtUs = new HashMap<>();
  private long searchAtUs = Long.MIN_VALUE;
  private long firstDialledAtUs = Long.MAX_VALUE;

  /** The newest on any link, or the last that was known. One in doubt yields to one that is not. */
  private Route route = new Route(0, "", "", "", List.of(), List.of());

  CoordinatorLinks(RelayConfig config, Link.Dialer dialer, RandomGenerator random) {
    this.config = config;
    this.dialer = dialer;
    this.random = random;
    List<String> shuffled = new ArrayList<>(config.coordinators());
    Collections.rotate(shuffled, random.nextInt(shuffled.size()));
    searchOrder.addAll(shuffled);
  }

  List<CoordinatorLink> all() {
    return List.copyOf(links);
  }

  @Nullable CoordinatorLink find(Link link) {
    for (CoordinatorLink one : links) {
      if (one.link() == link) {
        return one;
      }
    }
    return null;
  }

  /** Empty if it is not known. */
  String owner() {
    return route.owner();
  }

  /** Empty if there is none. */
  String successor() {
    return route.successor();
  }

  boolean isAlive(String address) {
    for (CoordinatorLink link : links) {
      if (link.state() == State.ALIVE && link.address().equals(address)) {
        return true;
      }
    }
    return false;
  }

  long firstTimeoutAtUs() {
    long firstUs = Long.MAX_VALUE;
    for (CoordinatorLink link : links) {
      firstUs = Math.min(firstUs, link.timeoutAtUs());
    }
    return firstUs;
  }

  boolean isToOwner(CoordinatorLink link) {
    return link.address().equals(route.owner());
  }

  boolean isToCandidate(CoordinatorLink link) {
    return candidates().contains(link.address());
  }

  void onRoute(CoordinatorLink link, Route next) {
    link.onRoute(next);
    // After an accepted loss, a coordinator that is cut off keeps the highest revision for long.
    boolean anySure = !next.isInDoubt() || links.stream().anyMatch(CoordinatorLinks::isSure);
    Route best = anySure && next.isInDoubt() ? null : next;
    for (CoordinatorLink other : links) {
      Route told = other.route();
      if (told != null
          && !(anySure && told.isInDoubt())
          && (best == null || told.revision() > best.revision())) {
        best = told;
      }
    }
    route = requireNonNull(best);
    searchOrder.removeIf(
        address ->
            !route.coordinators().contains(address) && !config.coordinators().contains(address));
    route.coordinators().stream()
        .filter(address -> !searchOrder.contains(address))
        .forEach(searchOrder::addFirst);
  }

  void close(CoordinatorLink link) {
    link.link().close();
    links.remove(link);
  }

  /** The links that are no longer needed. */
  List<CoordinatorLink> surplus() {
    Set<String> wanted = wanted();
    return isSearching()
        ? List.of()
        : links.stream().filter(link -> !wanted.contains(link.address())).toList();
  }

  /** Dials what is missing, and returns when to be called again. */
  long dial(long nowUs) {
    redialAtUs.values().removeIf(atUs -> atUs <= nowUs);
    Set<String> wanted = wanted();
    long nextUs = Long.MAX_VALUE;
    for (String address : wanted) {
      if (isLinkedTo(address)) {
        continue;
      }
      Long atUs = redialAtUs.get(address);
      if (atUs == null) {
        redialAtUs.put(address, dial(address, nowUs));
      } else {
        nextUs = Math.min(nextUs, atUs);
      }
    }
    return Math.min(nextUs, search(wanted, nowUs));
  }

  private long search(Set<String> wanted, long nowUs) {
    if (!isSearching()) {
      return Long.MAX_VALUE;
    }
    boolean promising =
        links.stream()
            .anyMatch(link -> !wanted.contains(link.address()) && link.state() != State.SUSPECT);
    if (promising) {
      return Long.MAX_VALUE;
    } else if (nowUs < searchAtUs) {
      return searchAtUs;
    }
    for (String address : List.copyOf(searchOrder)) {
      if (!wanted.contains(address) && !isLinkedTo(address)) {
        searchOrder.remove(address);
        searchOrder.addLast(address);
        searchAtUs = dial(address, nowUs);
        break;
      }
    }
    return Long.MAX_VALUE;
  }

  /** Returns the earliest time for the next attempt, which differs from relay to relay. */
  private long dial(String address, long nowUs) {
    LOG.debug("relay {} of zone {} dials {}", config.id(), config.zone(), address);
    Link link = dialer.dial(address);
    firstDialledAtUs = Math.min(firstDialledAtUs, nowUs);
    link.send(new RelayHello(config.zone(), config.id(), config.place(), firstDialledAtUs, nowUs));
    links.add(new CoordinatorLink(link, address, nowUs));
    return nowUs + random.nextLong(RETRY_US / 2, RETRY_US);
  }

  /** Whether its coordinator answers, and does not doubt its route. */
  private static boolean isSure(CoordinatorLink link) {
    Route told = link.route();
    return told != null && !told.isInDoubt() && link.state() == State.ALIVE;
  }

  private boolean isSearching() {
    return !isAlive(owner()) && !isAlive(successor());
  }

  private boolean isLinkedTo(String address) {
    for (CoordinatorLink link : links) {
      if (link.address().equals(address) || link.dialled().equals(address)) {
        return true;
      }
    }
    return false;
  }

  private Set<String> wanted() {
    Set<String> wanted = new LinkedHashSet<>(List.of(route.owner(), route.successor()));
    wanted.addAll(candidates());
    wanted.remove("");
    return wanted;
  }

  /**
   * Returns those that the owner names, or that any coordinator does while it doubts its own route.
   * While the owner does not answer, it adds the stand-ins.
   */
  private List<String> candidates() {
    List<String> candidates = new ArrayList<>();
    for (CoordinatorLink link : links) {
      Route told = link.route();
      if (told != null && (isToOwner(link) || (told.isInDoubt() && !isOutdated(told)))) {
        candidates.addAll(told.candidates());
      }
      if (told != null
          && !told.standIn().isEmpty()
          && link.state() == State.ALIVE
          && !isAlive(owner())) {
        candidates.add(told.standIn());
      }
    }
    return candidates;
  }

  private boolean isOutdated(Route told) {
    return !told.owner().equals(route.owner());
  }
}
