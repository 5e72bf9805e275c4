package io.leeway.agent.series;

import io.leeway.agent.series.value.Memo;
import io.leeway.protocol.profile.Job;
import io.leeway.protocol.profile.Profile;
import java.util.ArrayList;
import java.util.List;

/** Makes a server's profile from its feeds. Only the thread that reports may use it. */
public final class ProfileBuilder {
  private static final Memo<List<Job>, Profile> PROFILES = new Memo<>(Profile::of);

  private List<Job> jobs = List.of();
  private boolean listedAll = true;
  private Profile profile = Profile.EMPTY;

  /** It leaves the declared gauges out, since the roster lists them. */
  public Profile of(List<Feed> feeds, Labels server) {
    List<Job> present = new ArrayList<>();
    boolean listsAll = true;
    for (Feed feed : feeds) {
      if (feed.hasHadTooManyMetrics()) {
        listsAll = false;
      } else if (!feed.isOfGauges() && !feed.isOfEarlierRun()) {
        present.addAll(feed.jobs().of(feed, server));
      }
    }
    if (!present.equals(jobs) || listsAll != listedAll) {
      jobs = present;
      listedAll = listsAll;
      profile = listsAll ? PROFILES.of(present) : Profile.unlisted(present);
    }
    return profile;
  }
}
