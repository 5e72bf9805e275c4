package io.leeway.model.profile;

import io.leeway.protocol.profile.Profile;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What is remembered of one server's metrics.
 *
 * @param listed the profile that its agent last sent
 * @param former its recent profiles that had names or values which that one lacks, oldest first
 * @param rest how its present maintenance began, or null if it is in service
 * @param labelsIfRetired null unless the server has been retired. Such a record has only former
 *     profiles, and shows that a server in maintenance was not the last to have their series
 */
public record ProfileRecord(
    Profile listed,
    List<Former> former,
    @Nullable Rest rest,
    @Nullable SortedMap<String, String> labelsIfRetired) {
  public static final long NEVER = Long.MAX_VALUE;

  /** Beyond this many, the two oldest are joined. */
  public static final int MAX_FORMER = 4;

  /** This byte stands where 0 and 1 say whether a server is in maintenance. */
  private static final int RETIRED = 2;

  /** A profile, and a time just after the first beat for which its server had another. */
  public record Former(Profile profile, long untilUs) {}

  /** The first beat of a server's maintenance, and whether the server was silent by then. */
  public record Rest(long sinceUs, boolean wasSilent) {
    public void write(WireWriter out) {
      out.signed(sinceUs).flag(wasSilent);
    }

    public static Rest read(WireReader in) {
      return new Rest(in.signed(), in.flag());
    }
  }

  public ProfileRecord {
    former = List.copyOf(former);
  }

  public ProfileRecord(Profile listed, List<Former> former, @Nullable Rest rest) {
    this(listed, former, rest, null);
  }

  public static ProfileRecord of(Profile listed) {
    return new ProfileRecord(listed, List.of(), null);
  }

  /** Returns the listed profile, and then the former ones. */
  public Stream<Profile> profiles() {
    return Stream.concat(Stream.of(listed), former.stream().map(Former::profile));
  }

  /** Returns the listed profile, and the former ones of inputs that have yet to be read again. */
  List<Profile> current() {
    return former.isEmpty()
        ? List.of(listed)
        : profiles().filter(it -> it.equals(listed) || listed.hasUnreadJobOf(it)).toList();
  }

  /** Returns the record once the agent has sent a profile at some time. */
  public ProfileRecord listing(Profile next, long atUs) {
    if (next.equals(listed)) {
      return this;
    }
    List<Former> kept = new ArrayList<>(former);
    Profile last = listed.withoutUnreadJobs();
    // One that has lost only values of labels is kept until the next change, so it displaces none.
    kept.removeIf(old -> next.includesAll(old.profile()));
    if (last.isListed()
        && (!next.includesAll(last) || (kept.size() < MAX_FORMER && next.lacksValuesOf(last)))) {
      kept.add(new Former(last, atUs));
    }
    if (kept.size() > MAX_FORMER) {
      Profile both = kept.remove(0).profile().union(kept.get(0).profile());
      kept.set(0, new Former(both, kept.get(0).untilUs()));
    }
    return new ProfileRecord(next, kept, rest);
  }

  public ProfileRecord forgetting(Predicate<Former> isOld) {
    return new ProfileRecord(
        listed, former.stream().filter(isOld.negate()).toList(), rest, labelsIfRetired);
  }

  /** Returns the record of a retired server, which was last heard just before some time. */
  public ProfileRecord retired(SortedMap<String, String> labels, long atUs) {
    return new ProfileRecord(Profile.EMPTY, listing(Profile.EMPTY, atUs).former, null, labels);
  }

  /** Returns the record of names alone, which many more servers share. */
  ProfileRecord withoutValues() {
    List<Former> names =
        former.stream()
            .map(old -> new Former(old.profile().withoutValues(), old.untilUs()))
            .toList();
    return new ProfileRecord(listed.withoutValues(), names, rest, labelsIfRetired);
  }

  public ProfileRecord with(@Nullable Rest next) {
    return new ProfileRecord(listed, former, next);
  }

  /**
   * Returns when the server last had some series. That is {@link #NEVER} if it still lists them,
   * and the least long if it is not known to have had them.
   */
  public long listedUntilUs(Predicate<Profile> hasSeries) {
    return hasSeries.test(listed)
        ? NEVER
        : former.stream()
            .filter(old -> hasSeries.test(old.profile()))
            .mapToLong(Former::untilUs)
            .max()
            .orElse(Long.MIN_VALUE);
  }

  /** Writes each profile only once in a message. */
  public void write(WireWriter out) {
    out.shared(listed, Profile::write)
        .list(former, (old, o) -> o.shared(old.profile(), Profile::write).signed(old.untilUs()));
    writeStanding(rest, labelsIfRetired, out);
  }

  /** Writes whether a server is in service, in maintenance or retired. */
  public static void writeStanding(
      @Nullable Rest rest, @Nullable SortedMap<String, String> labelsIfRetired, WireWriter out) {
    if (labelsIfRetired == null) {
      out.optional(rest, Rest::write);
    } else {
      out.octet(RETIRED).labels(labelsIfRetired);
    }
  }

  /** Reads that, as a record with no profiles. */
  public static ProfileRecord readStanding(WireReader in) {
    int standing = in.octet();
    return standing == RETIRED
        ? new ProfileRecord(Profile.EMPTY, List.of(), null, in.labels())
        : of(Profile.EMPTY).with(standing == 0 ? null : Rest.read(in));
  }

  public static ProfileRecord read(WireReader in) {
    Profile listed = in.shared(Profile.class, Profile::read);
    List<Former> former =
        in.list(MAX_FORMER, i -> new Former(i.shared(Profile.class, Profile::read), i.signed()));
    ProfileRecord standing = readStanding(in);
    return new ProfileRecord(listed, former, standing.rest, standing.labelsIfRetired);
  }
}
