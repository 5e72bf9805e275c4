package io.leeway.agent;

import io.leeway.protocol.datagram.ProfilePart;
import io.leeway.protocol.datagram.ProfileRequest;
import io.leeway.protocol.profile.Profile;
import io.leeway.protocol.wire.Bytes;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Gives each new relay the server's profile, and gives it again when it changes. The relay asks for
 * one part after another, and a part that gets no reply is sent again at each beat.
 *
 * <p>Changes of the values of labels are rationed, but the relay's profile never rules out a value
 * that the server has. A label that gains one out of turn is <em>restless</em>: it is sent at once
 * as having any value, and stays so until it has gained none for a whole turn.
 */
final class ProfileAnnouncer {
  /** Profiles that only lose names are rationed, so that a metric which flaps costs little. */
  private static final int BEATS_PER_LOSS = 30;

  private static final int MOST_CREDIT = 3 * BEATS_PER_LOSS;

  /** Profiles in which only the values of labels have changed are sent at least this far apart. */
  private static final int BEATS_PER_CHANGE_OF_VALUES = 100;

  private final String source;

  /** For each restless label, the beats for which it must still gain no value. */
  private final Map<String, Integer> restless = new HashMap<>(0);

  /**
   * The server's profile at the last beat, and that profile without its restless labels' values.
   */
  private Profile last = Profile.EMPTY;

  private Profile shown = Profile.EMPTY;
  private @Nullable InetSocketAddress told;
  private @Nullable Profile profile;

  /** These are the bytes of that profile, while it is being sent. */
  private byte @Nullable [] encoded;

  private long incarnation;
  private long serial;
  private int nextPart;
  private int credit = MOST_CREDIT;
  private int beatsUntilValues;
  private boolean maySendBetweenBeats;

  ProfileAnnouncer(String source) {
    this.source = source;
  }

  /** The relay may have forgotten the profile. */
  void onNewReader() {
    told = null;
  }

  /** Returns the part, if any, to send at this beat. */
  @Nullable ProfilePart onBeat(Profile present, long run, InetSocketAddress relay) {
    credit = Math.min(MOST_CREDIT, credit + 1);
    beatsUntilValues = Math.max(0, beatsUntilValues - 1);
    boolean hasChanged = follow(present);
    if (takeAsNews(shown) || !relay.equals(told) || run != incarnation) {
      told = relay;
      incarnation = run;
      begin(shown);
    } else if (hasChanged && profile != null) {
      unlist(shown.labelsGainedSince(profile));
    }
    maySendBetweenBeats = true;
    return next();
  }

  /**
   * Returns the part, if any, to send at once. A new name must reach the catalog before the next
   * beat, or a reader of a recorded name would leave its series out.
   */
  @Nullable ProfilePart onChange(Profile present) {
    if (!maySendBetweenBeats || profile == null || profile.includesAll(present)) {
      return null;
    }
    maySendBetweenBeats = false;
    begin(present.unlisting(restless.keySet()));
    return next();
  }

  /** Returns the part, if any, that answers a request of the present relay. */
  @Nullable ProfilePart onRequest(InetSocketAddress from, ProfileRequest request) {
    // A repeated request gets no reply, or each duplicate would start an exchange of its own.
    if (profile == null
        || !from.equals(told)
        || request.key() != profile.key()
        || request.index() == nextPart) {
      return null;
    }
    nextPart = request.index();
    return next();
  }

  /** Takes a beat's profile, and returns whether what is to be shown of it may have changed. */
  private boolean follow(Profile present) {
    boolean hasChanged = !present.equals(last);
    if (!restless.isEmpty()) {
      Set<String> gained = hasChanged ? present.labelsGainedSince(last) : Set.of();
      restless.replaceAll(
          (label, beats) -> gained.contains(label) ? BEATS_PER_CHANGE_OF_VALUES : beats - 1);
      hasChanged |= restless.values().removeIf(beats -> beats == 0);
    }
    last = present;
    shown = hasChanged ? present.unlisting(restless.keySet()) : shown;
    return hasChanged;
  }

  /** Makes some labels restless, and tells the relay if there are any. */
  private void unlist(Set<String> labels) {
    if (!labels.isEmpty()) {
      labels.forEach(label -> restless.put(label, BEATS_PER_CHANGE_OF_VALUES));
      shown = last.unlisting(restless.keySet());
      begin(shown);
    }
  }

  private void begin(Profile present) {
    profile = present;
    encoded = null;
    serial++;
    nextPart = 0;
  }

  private boolean takeAsNews(Profile present) {
    if (profile == null || !profile.includesAll(present)) {
      return true;
    } else if (present.withoutValues().equals(profile.withoutValues())) {
      boolean isDue = !present.equals(profile) && beatsUntilValues == 0;
      beatsUntilValues = isDue ? BEATS_PER_CHANGE_OF_VALUES : beatsUntilValues;
      return isDue;
    }
    boolean isDue = credit >= BEATS_PER_LOSS;
    credit -= isDue ? BEATS_PER_LOSS : 0;
    return isDue;
  }

  private @Nullable ProfilePart next() {
    int parts = profile == null ? 0 : ProfilePart.countFor(profile.bytes());
    if (profile == null || nextPart >= parts) {
      encoded = null;
      return null;
    }
    encoded = encoded == null ? profile.toBytes() : encoded;
    int from = nextPart * ProfilePart.PART_BYTES;
    int until = Math.min(profile.bytes(), from + ProfilePart.PART_BYTES);
    Bytes bytes = Bytes.of(Arrays.copyOfRange(encoded, from, until));
    return new ProfilePart(source, incarnation, serial, profile.key(), nextPart, parts, bytes);
  }
}
