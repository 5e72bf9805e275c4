package io.leeway.catalog.state;

import io.leeway.model.profile.ProfileRecord;
import io.leeway.protocol.profile.Profile;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Changes what the catalog remembers of some servers' metrics. It makes no new version of the
 * roster.
 *
 * @param profiles those that the changes name, but for any that the writer's catalog already had
 * @param isRestore whether the records are a backup's, and so older than any that the catalog has
 */
public record RecordProfiles(List<Profile> profiles, List<Change> changes, boolean isRestore)
    implements Command {
  /** One server's new record. Null removes the record, which outlasts its server until then. */
  public record Change(String zone, String server, @Nullable ByKeys record) {
    private void write(WireWriter out) {
      out.shared(zone, (name, o) -> o.text(name)).text(server);
      out.optional(record, (keys, o) -> o.shared(keys, ByKeys::write));
    }

    private static Change read(WireReader in) {
      return new Change(
          in.shared(String.class, WireReader::text),
          in.text(),
          in.optional(i -> i.shared(ByKeys.class, ByKeys::read)));
    }
  }

  /** A {@link ProfileRecord} that gives only the key of each profile. */
  public record ByKeys(
      long listed,
      List<Former> former,
      ProfileRecord.@Nullable Rest rest,
      @Nullable SortedMap<String, String> labelsIfRetired) {
    public record Former(long key, long untilUs) {}

    static ByKeys of(ProfileRecord record) {
      return new ByKeys(
          record.listed().key(),
          record.former().stream().map(it -> new Former(it.profile().key(), it.untilUs())).toList(),
          record.rest(),
          record.labelsIfRetired());
    }

    /** Returns null if a key is not known. Its writer then sends the profile with its next try. */
    @Nullable ProfileRecord resolve(LongFunction<@Nullable Profile> byKey) {
      List<ProfileRecord.Former> found = new ArrayList<>();
      for (Former old : former) {
        Profile profile = byKey.apply(old.key());
        if (profile == null) {
          return null;
        }
        found.add(new ProfileRecord.Former(profile, old.untilUs()));
      }
      Profile profile = byKey.apply(listed);
      return profile == null ? null : new ProfileRecord(profile, found, rest, labelsIfRetired);
    }

    private void write(WireWriter out) {
      out.fixed64(listed).list(former, (old, o) -> o.fixed64(old.key()).signed(old.untilUs()));
      ProfileRecord.writeStanding(rest, labelsIfRetired, out);
    }

    private static ByKeys read(WireReader in) {
      long listed = in.fixed64();
      List<Former> former =
          in.list(ProfileRecord.MAX_FORMER, i -> new Former(i.fixed64(), i.signed()));
      ProfileRecord standing = ProfileRecord.readStanding(in);
      return new ByKeys(listed, former, standing.rest(), standing.labelsIfRetired());
    }
  }

  /** Gathers changes until they are enough for one entry of the log. */
  public static final class Builder {
    private static final int FULL_BYTES = 200_000;
    private static final int BYTES_PER_KEY = 20;

    private final Predicate<Profile> isStored;
    private final Set<Profile> profiles = new LinkedHashSet<>();
    private final List<Change> changes = new ArrayList<>();
    private long bytes;

    public Builder(Predicate<Profile> isStored) {
      this.isStored = isStored;
    }

    public void add(String zone, String server, @Nullable ProfileRecord record) {
      changes.add(new Change(zone, server, record == null ? null : ByKeys.of(record)));
      bytes += server.length() + BYTES_PER_KEY;
      for (Profile profile : record == null ? List.<Profile>of() : record.profiles().toList()) {
        bytes += !isStored.test(profile) && profiles.add(profile) ? profile.bytes() : BYTES_PER_KEY;
      }
    }

    public boolean isFull() {
      return bytes >= FULL_BYTES;
    }

    public RecordProfiles build(boolean isRestore) {
      return new RecordProfiles(List.copyOf(profiles), List.copyOf(changes), isRestore);
    }
  }

  @Override
  public void write(WireWriter out) {
    out.list(profiles, Profile::write).list(changes, Change::write).flag(isRestore);
  }

  static RecordProfiles read(WireReader in) {
    return new RecordProfiles(in.list(Profile::read), in.list(Change::read), in.flag());
  }
}
