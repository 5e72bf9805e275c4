package io.leeway.coordinator.evidence;

import io.leeway.coordinator.answer.Witnesses;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.MemberSet;
import io.leeway.protocol.keyed.KeyedValue;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The members that lend series to another group's term.
 *
 * @param share picks the values that the borrower answers for, and gives them its keys
 */
record LentWitnesses(Witnesses lender, UnaryOperator<KeyedSummary> share) implements Witnesses {

  @Override
  public MemberSet members() {
    return lender.members();
  }

  @Override
  public List<Topic> topicsOf(Member member) {
    return lender.topicsOf(member);
  }

  @Override
  public @Nullable Given read(Member member, List<List<KeyedValue>> told) {
    Given all = lender.read(member, told);
    return all == null
        ? null
        : new Given(share.apply(new KeyedSummary(all.values(), null)).listed(), all.count());
  }
}
