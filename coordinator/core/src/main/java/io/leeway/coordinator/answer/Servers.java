package io.leeway.coordinator.answer;

import io.leeway.model.roster.Positions;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An unchanging set of servers, by the numbers of their zones and their positions. It is a sparse
 * bitmap, so its cost follows neither the size of the fleet nor that of a silent zone.
 */
public final class Servers {
  public static final Servers NONE = new Servers(new long[0], new long[0]);

  /** For each word, in rising order: a zone's number, and below it the word's index in the zone. */
  private final long[] places;

  /** None is zero. */
  private final long[] words;

  private Servers(long[] places, long[] words) {
    this.places = places;
    this.words = words;
  }

  /** Returns the servers of those parts that have a reason, or of all if it is null. */
  static Servers of(List<MissingMembers.Part> parts, @Nullable Reason reason) {
    Long2LongOpenHashMap byPlace = null;
    for (MissingMembers.Part part : parts) {
      if (reason == null || part.reason() == reason) {
        byPlace = byPlace == null ? new Long2LongOpenHashMap(parts.size()) : byPlace;
        addTo(byPlace, part.zone().number(), part.sources());
      }
    }
    if (byPlace == null || byPlace.isEmpty()) {
      return NONE;
    }
    long[] places = byPlace.keySet().toLongArray();
    Arrays.sort(places);
    long[] words = new long[places.length];
    for (int index = 0; index < places.length; index++) {
      words[index] = byPlace.get(places[index]);
    }
    return new Servers(places, words);
  }

  private static void addTo(Long2LongOpenHashMap byPlace, int zone, Positions sources) {
    for (int index = 0; index < sources.size(); ) {
      int inZone = sources.get(index) / Long.SIZE;
      long word = 0;
      while (index < sources.size() && sources.get(index) / Long.SIZE == inZone) {
        word |= 1L << sources.get(index++);
      }
      long place = (long) zone << Integer.SIZE | inZone;
      byPlace.put(place, byPlace.get(place) | word);
    }
  }

  public boolean isEmpty() {
    return words.length == 0;
  }

  public int count() {
    int count = 0;
    for (long word : words) {
      count += Long.bitCount(word);
    }
    return count;
  }

  public Servers with(Servers others) {
    if (isEmpty() || others.without(this).isEmpty()) {
      return isEmpty() ? others : this;
    }
    long[] bothPlaces = new long[places.length + others.places.length];
    long[] bothWords = new long[bothPlaces.length];
    int size = 0;
    for (int own = 0, other = 0; own < places.length || other < others.places.length; size++) {
      long place = Math.min(placeAt(own), others.placeAt(other));
      bothPlaces[size] = place;
      bothWords[size] |= placeAt(own) == place ? words[own++] : 0;
      bothWords[size] |= others.placeAt(other) == place ? others.words[other++] : 0;
    }
    return new Servers(Arrays.copyOf(bothPlaces, size), Arrays.copyOf(bothWords, size));
  }

  public Servers within(Servers others) {
    if (others == this || others.isEmpty()) {
      return others;
    }
    return masked(others, 0);
  }

  public Servers without(Servers others) {
    return others == this ? NONE : masked(others, -1);
  }

  /** Keeps the bits that the others' words have, once those are flipped by {@code flip}. */
  private Servers masked(Servers others, long flip) {
    long[] keptPlaces = null;
    long[] keptWords = null;
    int size = 0;
    for (int own = 0; own < words.length; own++) {
      int other = Arrays.binarySearch(others.places, places[own]);
      long kept = words[own] & ((other < 0 ? 0 : others.words[other]) ^ flip);
      if (kept != words[own] && keptWords == null) {
        keptPlaces = places.clone();
        keptWords = words.clone();
      }
      if (kept != 0 && keptPlaces != null && keptWords != null) {
        keptPlaces[size] = places[own];
        keptWords[size] = kept;
      }
      size += kept == 0 ? 0 : 1;
    }
    if (keptPlaces == null || keptWords == null) {
      return this;
    }
    return size == 0
        ? NONE
        : new Servers(Arrays.copyOf(keptPlaces, size), Arrays.copyOf(keptWords, size));
  }

  private long placeAt(int index) {
    return index < places.length ? places[index] : Long.MAX_VALUE;
  }
}
