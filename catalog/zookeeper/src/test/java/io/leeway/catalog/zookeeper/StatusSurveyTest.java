package io.leeway.catalog.zookeeper;

import static org.apache.zookeeper.server.util.ZxidUtils.makeZxid;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.zookeeper.Ancestry.Epoch;
import io.leeway.catalog.zookeeper.StatusSurvey.Verdict;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatusSurveyTest {
  @Test
  void aCopyThatHasRunApartIsAStrangerThoughTheOthersEpochHasNoTransaction() {
    Ancestry shared = Ancestry.UNKNOWN.then(new Epoch(1, 1, 0));
    MemberStatus good =
        endingAt(
            makeZxid(3, 0),
            shared.then(new Epoch(2, 2, makeZxid(1, 5))).then(new Epoch(3, 3, makeZxid(2, 9))));
    MemberStatus copy = endingAt(makeZxid(6, 1), shared.then(new Epoch(6, 4, makeZxid(1, 5))));

    StatusSurvey survey = new StatusSurvey(3, Map.of(1, good, 2, good, 3, copy));

    assertThat(survey.isStranger(3)).isTrue();
    assertThat(survey.isStranger(1)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"2, false", "3, false", "4, true"})
  void aCopyWithNoAncestryShowsByAnEpochThatTheServingNeverPromised(long epoch, boolean shows) {
    MemberStatus serving =
        new MemberStatus(makeZxid(3, 7), 3, 0, 1, MemberStatus.Stage.SERVING, true, Losses.NONE);
    MemberStatus copy = endingAt(makeZxid(epoch, 9), Ancestry.UNKNOWN);

    StatusSurvey survey = new StatusSurvey(3, Map.of(1, serving, 2, serving, 3, copy));

    assertThat(survey.isAheadOfTheServing(copy)).isEqualTo(shows);
  }

  private static MemberStatus endingAt(long zxid, Ancestry ancestry) {
    return new MemberStatus(
        zxid,
        6,
        0,
        1,
        MemberStatus.Stage.STARTING,
        false,
        Losses.NONE,
        false,
        false,
        MemberRun.UNKNOWN,
        ancestry,
        Map.of());
  }

  @ParameterizedTest
  @CsvSource({
    "7, COMPLETE",
    "0, ALL_EMPTY",
    "7 5 3, COMPLETE",
    "7 5 0, COMPLETE",
    "7 0 0, MOSTLY_EMPTY",
    "0 0 0, ALL_EMPTY",
    "7 7 -, SOME_ABSENT",
    "7 0 -, SOME_ABSENT",
    "0 0 -, TOO_FEW",
    "7 - -, TOO_FEW",
    "7 7 7 0 0, COMPLETE",
    "7 7 0 0 0, MOSTLY_EMPTY",
    "7 7 7 7 -, SOME_ABSENT",
    "7 7 - - -, TOO_FEW"
  })
  void judgesWhoAnswered(String histories, Verdict expected) {
    assertThat(survey(histories).verdict()).isEqualTo(expected);
  }

  @Test
  void onlyTheLongestHistoriesMayLead() {
    StatusSurvey survey = survey("7 6 7 - 0");
    assertThat(new Integer[] {1, 2, 3, 4, 5})
        .filteredOn(survey::hasLongestHistory)
        .containsExactly(1, 3);
  }

  /** One word for each member: how far its history reaches, or a dash if it is absent. */
  /** Each member's milliseconds to a quorum. The question is about the first. */
  @ParameterizedTest
  @CsvSource({
    "300 1 1, true",
    "80 1 1, false",
    "135 65 65, false",
    "300 260 260, false",
    "300 1 1 1 300, true",
    "300 1 1 300 300, false"
  })
  void onlyAMemberThatIsFarFromAMajorityGivesWay(String distancesMs, boolean givesWay) {
    String[] words = distancesMs.split(" ", -1);
    Map<Integer, MemberStatus> statuses = new HashMap<>();
    for (int i = 0; i < words.length; i++) {
      statuses.put(i + 1, new MemberStatus(1, 1, 1_000 * Long.parseLong(words[i])));
    }

    assertThat(new StatusSurvey(words.length, statuses).hasNearerMajorityThan(1))
        .isEqualTo(givesWay);
  }

  private static StatusSurvey survey(String histories) {
    String[] words = histories.split(" ");
    Map<Integer, MemberStatus> statuses = new HashMap<>();
    for (int i = 0; i < words.length; i++) {
      if (!words[i].equals("-")) {
        statuses.put(i + 1, new MemberStatus(Long.parseLong(words[i]), 1, 0));
      }
    }
    return new StatusSurvey(words.length, statuses);
  }
}
