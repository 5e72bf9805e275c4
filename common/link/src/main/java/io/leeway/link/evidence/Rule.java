package io.leeway.link.evidence;

import io.leeway.model.keyed.Listing;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.HashMap;
import java.util.Map;

/**
 * How closely a relay is to follow a subject's cells. Any rule gives true answers.
 *
 * @param named the slacks of the keys that always have cells of their own
 * @param others the slack of any other key. If it has a band, one filter bounds all the keys that
 *     are in it
 * @param listing the keys to list when the subject is reported whole
 * @param stretch is all that differs between the subjects of one sum, which share the rest
 */
public record Rule(Map<Key, Slack> named, Slack others, Listing listing, Stretch stretch) {
  /** Makes a rule in which weights give no slack. */
  public Rule(Map<Key, Slack> named, Slack others, Listing listing) {
    this(named, others, listing, Stretch.NONE);
  }

  /** Returns a rule that hides no change. */
  public static Rule exact(Listing listing) {
    return new Rule(Map.of(), Slack.NONE, listing);
  }

  public Slack slackOf(Key key) {
    return named.isEmpty() ? others : named.getOrDefault(key, others);
  }

  public Rule with(Stretch other) {
    return new Rule(named, others, listing, other);
  }

  /** Returns a rule that serves both, for cells of about this value. It has this one's stretch. */
  public Rule and(Rule other, double value) {
    if (equals(other)) {
      return this;
    }
    Map<Key, Slack> both = new HashMap<>(named);
    both.putAll(other.named);
    both.replaceAll((key, either) -> slackOf(key).and(other.slackOf(key), value));
    return new Rule(both, others.and(other.others, value), listing.and(other.listing), stretch);
  }

  /** Returns whether no cell has any slack. */
  public boolean isExact() {
    return named.isEmpty() && others.isExact(stretch);
  }

  void write(WireWriter out) {
    out.unsigned(named.size());
    named.forEach(
        (key, slack) -> {
          key.writeShared(out);
          slack.write(out);
        });
    others.write(out);
    out.shared(listing, Listing::write);
    stretch.write(out);
  }

  static Rule read(WireReader in) {
    Map<Key, Slack> named = new HashMap<>();
    for (int left = in.length(); left > 0; left--) {
      named.put(Key.readShared(in), Slack.read(in));
    }
    return new Rule(
        named.size() > 1 ? named : Map.copyOf(named),
        Slack.read(in),
        in.shared(Listing.class, Listing::read),
        Stretch.read(in));
  }
}
