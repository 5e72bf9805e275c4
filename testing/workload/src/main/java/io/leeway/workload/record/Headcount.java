package io.leeway.workload.record;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How many members an answer or a group says that it has, and how many of them are missing.
 *
 * @param named the missing that it names, which may be only the first of them
 * @param reported its interval over the members that are not missing
 * @param actOn whether it says that it may be acted on
 * @param unconfirmed whether it says that it goes by an old list of members
 * @param unheardSites the sites of the zones that a whole answer names as unheard
 */
public record Headcount(
    int members,
    int missing,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> named,
    @Nullable Ends reported,
    boolean actOn,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean unconfirmed,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> unheardSites) {
  public Headcount {
    named = named == null ? List.of() : named;
    unheardSites = unheardSites == null ? List.of() : unheardSites;
  }

  public Headcount(
      int members, int missing, List<String> named, @Nullable Ends reported, boolean actOn) {
    this(members, missing, named, reported, actOn, /* unconfirmed= */ false);
  }

  public Headcount(
      int members,
      int missing,
      List<String> named,
      @Nullable Ends reported,
      boolean actOn,
      boolean unconfirmed) {
    this(members, missing, named, reported, actOn, unconfirmed, List.of());
  }

  /**
   * Returns the form that the common format has for an answer that names all its missing, or null.
   */
  public AnswerRow.@Nullable Reported inCommonFormat() {
    return reported == null || named.size() != missing
        ? null
        : new AnswerRow.Reported(reported.lo(), reported.hi(), named);
  }
}
