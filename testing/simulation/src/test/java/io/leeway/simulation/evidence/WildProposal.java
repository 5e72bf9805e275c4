package io.leeway.simulation.evidence;

import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.Layout;
import io.leeway.link.evidence.Update;
import io.leeway.link.evidence.Updates;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.keyed.RowCodec;
import io.leeway.protocol.keyed.Rows;
import io.leeway.relay.evidence.DigestChecker;
import io.leeway.relay.evidence.TrueTallies;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/** Proposes anything that can be encoded: stale, wrong, repeated and missing values among it. */
record WildProposal(SplittableRandom random, TrueTallies truth, Layout layout)
    implements DigestChecker.Proposal {
  @Override
  public List<Digest.ScaleFactor> scaleFactors() {
    return Arrays.stream(layout.numbers())
        .filter(number -> random.nextInt(6) == 0)
        .mapToObj(number -> new Digest.ScaleFactor(number, random.nextFloat(0.9f, 1.1f)))
        .toList();
  }

  @Override
  public void addUpdates(Updates updates) {
    truth.numbers().stream()
        .filter(number -> random.nextBoolean())
        .mapToObj(this::updateOf)
        .forEach(update -> update.addTo(updates));
  }

  private Update updateOf(int number) {
    Rows listed = new Rows(layout.keys());
    truth.writeListed(number, listed);
    KeyedSummary honest = KeyedSummary.of(listed, number);
    List<KeyedValue> values = new ArrayList<>();
    for (KeyedValue value :
        isRare() ? KeyedSummary.of(layout.centres(), number).listed() : honest.listed()) {
      switch (random.nextInt(25)) {
        case 0 -> {}
        case 1 -> values.addAll(List.of(value, value));
        case 2 -> values.add(KeyedValue.absent(value.key()));
        case 3 ->
            values.add(
                new KeyedValue(
                    value.key(), value.lo() + 1, value.hi() + 1, value.surely(), value.possibly()));
        case 4 ->
            values.add(
                new KeyedValue(
                    value.key(), value.lo(), value.hi(), value.possibly(), value.possibly()));
        case 5 ->
            values.add(
                new KeyedValue(value.key(), value.lo() - 3, value.hi(), 0, value.possibly() + 1));
        default -> values.add(value);
      }
    }
    return new Update(
        number,
        Updates.Kind.values()[random.nextInt(Updates.Kind.values().length)],
        new KeyedSummary(values, isRare() ? null : honest.unlisted()),
        isRare() ? List.of() : truth.all().unknown(number),
        isRare() ? 999 : truth.all().peak(number),
        random.nextInt(RowCodec.MOST_BITS + 1));
  }

  private boolean isRare() {
    return random.nextInt(12) == 0;
  }
}
