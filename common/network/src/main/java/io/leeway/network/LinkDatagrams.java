package io.leeway.network;

import io.leeway.link.transport.DatagramCipher;
import io.leeway.link.transport.LinkAccepted;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.TokenBucket;
import io.leeway.protocol.wire.MalformedMessageException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The UDP socket that all of a machine's links share. A machine that listens has it on the same
 * port number as its TCP listener. Any other opens it when it first has a datagram to send.
 */
final class LinkDatagrams {
  private static final Logger LOG = LoggerFactory.getLogger(LinkDatagrams.class);
  private static final SecureRandom SECRETS = new SecureRandom();
  private static final double RETRIES_PER_SECOND = 0.2;

  /** One link's end. It throws {@link MalformedMessageException} for a forged datagram. */
  interface Receiver {
    void onDatagram(InetSocketAddress from, ByteBuffer datagram);
  }

  private final MachineRunner runner;
  private final MalformedInput malformedInput;
  private final Map<Long, Receiver> receivers = new HashMap<>();
  private @Nullable UdpSocket socket;

  /** Only a machine that listens is sent stamps, and so has this. */
  private @Nullable ArrivalTimer timer;

  private long arrivedAtUs = Long.MAX_VALUE;

  /** Where a socket that could not be opened is wanted. */
  private @Nullable InetSocketAddress failedAt;

  private final TokenBucket retries =
      new TokenBucket(2, RETRIES_PER_SECOND, Clock.SYSTEM.monotonicUs());
  private boolean closed;

  LinkDatagrams(MachineRunner runner, MalformedInput malformedInput) {
    this.runner = runner;
    this.malformedInput = malformedInput;
  }

  /** If the port cannot be had, links work without datagrams until it can. */
  void bind(InetSocketAddress address) {
    try {
      socket = new UdpSocket(address, runner);
      failedAt = null;
    } catch (IOException e) {
      if (failedAt == null) {
        LOG.warn(
            "Cannot open UDP {}: {}. Meanwhile links use only TCP, so lost packets will delay answers.",
            Addresses.format(address),
            e.getMessage());
      }
      failedAt = address;
    }
  }

  /** Call it on the loop. */
  void start() {
    if (socket != null) {
      timer = new ArrivalTimer(socket, runner, this::receiveTimed);
      timer.start();
    }
  }

  /** Delivers the datagrams that have come to a machine that listens. */
  void drain() {
    if (timer != null) {
      timer.drain();
    }
  }

  /** Returns when the datagram that is being delivered came, or {@link Long#MAX_VALUE}. */
  long arrivedAtUs() {
    return arrivedAtUs;
  }

  /** The answer to a new link's first frame. */
  LinkAccepted newOffer() {
    maybeRetry();
    if (closed || failedAt != null) {
      return LinkAccepted.STREAM_ONLY;
    }
    byte[] key = new byte[LinkAccepted.KEY_BYTES];
    SECRETS.nextBytes(key);
    return new LinkAccepted(SECRETS.nextLong(), key);
  }

  /** A link cannot take the id of another. */
  void register(long linkId, Receiver receiver) {
    receivers.putIfAbsent(linkId, receiver);
  }

  void unregister(long linkId, Receiver receiver) {
    receivers.remove(linkId, receiver);
  }

  void send(InetSocketAddress to, ByteBuffer datagram) {
    maybeRetry();
    if (socket == null && !closed && failedAt == null) {
      open(new InetSocketAddress(0));
    }
    if (socket != null) {
      socket.send(to, datagram);
    }
  }

  void close() {
    closed = true;
    if (timer != null) {
      timer.close();
    }
    if (socket != null) {
      socket.close();
    }
  }

  private void maybeRetry() {
    if (failedAt != null && !closed && retries.tryTake(Clock.SYSTEM.monotonicUs())) {
      open(failedAt);
    }
  }

  private void open(InetSocketAddress address) {
    bind(address);
    if (address.getPort() != 0) {
      start();
    } else if (socket != null) {
      socket.start(this::receive);
    }
  }

  private void receiveTimed(ArrivalTimer.Arrival arrival) {
    arrivedAtUs = arrival.atUs();
    receive(arrival.from(), arrival.bytes());
    arrivedAtUs = Long.MAX_VALUE;
  }

  /** A datagram for an unknown link is not logged: it is usually late, for one that has ended. */
  private void receive(InetSocketAddress from, ByteBuffer datagram) {
    try {
      Receiver receiver = receivers.get(DatagramCipher.claimedLinkId(datagram));
      if (receiver != null) {
        receiver.onDatagram(from, datagram);
      }
    } catch (RuntimeException e) {
      malformedInput.note(from, e);
    }
  }
}
