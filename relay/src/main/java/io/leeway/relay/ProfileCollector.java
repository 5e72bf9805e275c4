package io.leeway.relay;

import io.leeway.link.Frame;
import io.leeway.link.HeardProfiles;
import io.leeway.model.profile.ProfileTable;
import io.leeway.protocol.datagram.MetricList;
import io.leeway.protocol.datagram.ProfilePart;
import io.leeway.protocol.datagram.ProfileRequest;
import io.leeway.protocol.profile.Profile;
import io.leeway.protocol.time.ReportTimes;
import io.leeway.protocol.wire.Bytes;
import io.leeway.protocol.wire.MalformedMessageException;
import io.leeway.protocol.wire.WireReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Gathers the agents' profiles while the relay is active, and tells the owner of each once. A
 * profile that another agent has already sent is taken from its first part.
 */
final class ProfileCollector {
  private static final int SHARE_OF_HEAP = 16;

  /** An agent with inputs sends a part with its first report for a beat. */
  private static final int BEATS_TO_AWAIT = 3;

  /** What one run of an agent has sent. */
  private static final class Heard {
    final long incarnation;
    final List<Bytes> parts = new ArrayList<>(0);
    long serial;
    @Nullable Profile profile;
    boolean isTold;
    int beatsAwaited;

    /** The run that was heard before, which may be a twin that outlives this one. */
    @Nullable Heard other;

    Heard(long incarnation) {
      this.incarnation = incarnation;
    }
  }

  private final SourceTable sources;
  private final long mostBytes;
  private final Map<String, Heard> bySource = new HashMap<>();
  private final ProfileTable known = new ProfileTable();
  private final Set<String> untold = new LinkedHashSet<>();
  private long bytesInParts;
  private long nextBatchAtUs = Long.MIN_VALUE;

  ProfileCollector(SourceTable sources, long heapBytes) {
    this.sources = sources;
    this.mostBytes = heapBytes / SHARE_OF_HEAP;
  }

  /** Takes a part from the run that the relay serves, and returns the reply if there is one. */
  @Nullable ProfileRequest onPart(ProfilePart part) {
    Heard heard = heardOf(part.source(), part.incarnation());
    if (part.serial() < heard.serial) {
      return null;
    } else if (part.serial() > heard.serial) {
      heard.serial = part.serial();
      dropParts(heard);
    }
    Profile whole = known.find(part.key());
    if (whole == null && part.index() == heard.parts.size()) {
      whole = add(heard, part.bytes(), part.parts(), all -> WireReader.decode(all, Profile::read));
    }
    if (whole != null) {
      take(part.source(), heard, whole);
    }
    return new ProfileRequest(
        part.source(), part.key(), whole == null ? heard.parts.size() : part.parts());
  }

  /** An agent of version 11 sends each of its lists twice, in order, and awaits no reply. */
  void onPart(MetricList part, long incarnation) {
    Heard heard = heardOf(part.source(), incarnation);
    if (part.index() == 0 && !heard.parts.isEmpty() && !heard.parts.get(0).equals(part.hashes())) {
      dropParts(heard);
    }
    if (part.index() == heard.parts.size()) {
      Profile whole = add(heard, part.hashes(), part.parts(), MetricList::joined);
      if (whole != null) {
        take(part.source(), heard, whole);
      }
    }
  }

  /** Notes the run that alone speaks for a source, since its twin may have been heard after it. */
  void onTrustedReport(String source, long incarnation) {
    Heard heard = bySource.get(source);
    if (heard != null && heard.other != null && heard.other.incarnation == incarnation) {
      heardOf(source, incarnation);
    }
  }

  /**
   * Takes such a run's report for a beat, if it has inputs. Returns true once if it has sent no
   * profile for some beats, as when this relay has forgotten one that it had acknowledged.
   */
  boolean mustAskAgain(String source, long incarnation) {
    Heard heard = bySource.get(source);
    heard =
        heard != null && heard.incarnation == incarnation ? heard : heardOf(source, incarnation);
    return heard.profile == null && heard.parts.isEmpty() && ++heard.beatsAwaited == BEATS_TO_AWAIT;
  }

  /**
   * Follows a new roster.
   *
   * @param isTakeover whether the relay was not active, so that its agents may have changed unheard
   */
  void onAssignment(boolean isTakeover, boolean isNewSession) {
    for (String id : List.copyOf(bySource.keySet())) {
      SourceState source = sources.find(id);
      Heard heard = bySource.get(id);
      if (isTakeover || source == null || heard == null) {
        forget(id);
      } else {
        heard.isTold &= !isNewSession && source.position() >= 0;
        if (!heard.isTold) {
          untold.add(id);
        }
      }
    }
  }

  /**
   * The catalog has recorded a source. Its owner may have discarded its profile before that, while
   * it was in this relay's session and not on the latest roster.
   */
  void onRecorded(String source) {
    Heard heard = bySource.get(source);
    if (heard != null) {
      heard.isTold = false;
      untold.add(source);
    }
  }

  /** Sends what is due, and returns when to be called again. The relay must have a session. */
  long poll(long nowUs, Consumer<Frame> owner) {
    if (nowUs >= nextBatchAtUs && flush(owner)) {
      nextBatchAtUs = nowUs + ReportTimes.ROSTER_BATCH_US;
    }
    return untold.isEmpty() ? Long.MAX_VALUE : nextBatchAtUs;
  }

  /** Returns whether it sent anything. A server that is not enrolled waits for a new roster. */
  boolean flush(Consumer<Frame> owner) {
    if (untold.isEmpty()) {
      return false;
    }
    List<HeardProfiles.OfServer> news = new ArrayList<>();
    for (String id : untold) {
      SourceState source = sources.find(id);
      Heard heard = bySource.get(id);
      if (source != null && source.position() >= 0 && heard != null && heard.profile != null) {
        heard.isTold = true;
        news.add(new HeardProfiles.OfServer(id, heard.profile));
      }
    }
    untold.clear();
    for (int from = 0; from < news.size(); from += HeardProfiles.MAX_SERVERS) {
      int until = Math.min(news.size(), from + HeardProfiles.MAX_SERVERS);
      owner.accept(new HeardProfiles(news.subList(from, until)));
    }
    return !news.isEmpty();
  }

  private Heard heardOf(String source, long incarnation) {
    Heard heard = bySource.get(source);
    if (heard == null || heard.incarnation != incarnation) {
      Heard displaced = heard;
      heard = displaced == null ? null : displaced.other;
      if (heard == null || heard.incarnation != incarnation) {
        release(heard);
        heard = new Heard(incarnation);
      }
      if (displaced != null) {
        displaced.other = null;
      }
      heard.other = displaced;
      heard.isTold = false;
      bySource.put(source, heard);
      untold.add(source);
    }
    return heard;
  }

  /** Returns the profile once it is whole. One that is malformed or has no room is unlisted. */
  private @Nullable Profile add(
      Heard heard, Bytes part, int parts, Function<ByteBuffer, Profile> read) {
    heard.parts.add(part);
    bytesInParts += part.length();
    if (bytesInParts + known.bytes() > mostBytes) {
      return Profile.UNLISTED;
    }
    try {
      return heard.parts.size() < parts ? null : read.apply(Bytes.join(heard.parts));
    } catch (MalformedMessageException e) {
      return Profile.UNLISTED;
    }
  }

  private void take(String source, Heard heard, Profile profile) {
    dropParts(heard);
    if (!profile.equals(heard.profile)) {
      known.remove(heard.profile);
      heard.profile = known.add(known.fitted(profile, mostBytes));
      heard.isTold = false;
      untold.add(source);
    }
  }

  private void forget(String source) {
    release(bySource.remove(source));
  }

  private void release(@Nullable Heard heard) {
    if (heard != null) {
      dropParts(heard);
      known.remove(heard.profile);
      release(heard.other);
    }
  }

  private void dropParts(Heard heard) {
    heard.parts.forEach(part -> bytesInParts -= part.length());
    heard.parts.clear();
  }
}
