package io.leeway.agent.series;

import io.leeway.protocol.profile.Job;
import io.leeway.protocol.profile.Profile;
import java.util.ArrayList;
import java.util.List;

/** Makes a server's profile from its feeds. Only the thread that reports may use it. */
public final class ProfileBuilder {
  private List<Job> jobs = List.of();
  private Profile profile = Profile.EMPTY;

  /** It leaves the declared gauges out, since the roster lists them. */
  public Profile of(List<Feed> feeds, Labels server) {
    List<Job> present = new ArrayList<>();
    for (Feed feed : feeds) {
      if (feed.hasHadTooManyMetrics()) {
        return Profile.UNLISTED;
      } else if (!feed.isOfGauges() && !feed.isOfEarlierRun()) {
        present.addAll(feed.jobs().of(feed, server));
      }
    }
    if (!present.equals(jobs)) {
      jobs = present;
      profile = Profile.of(present);
    }
    return profile;
  }
}
