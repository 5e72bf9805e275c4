package io.leeway.cli;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.equivalentTo;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noFields;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.leeway.agent.Source;
import io.leeway.catalog.state.Page;
import io.leeway.catalog.state.Pages;
import io.leeway.coordinator.allocation.Allocator;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.delivery.LatestAnswers;
import io.leeway.model.roster.Progress;
import io.leeway.protocol.chrony.ChronyMonitor;
import io.leeway.protocol.text.Notation;
import io.leeway.protocol.time.Clock;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

/** The rules that docs/internals/architecture.md states. Maven enforces those between modules. */
class ArchitectureTest {
  private static final JavaClasses LEEWAY =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("io.leeway");

  /** The state machines and what they are made of. The simulation runs all of it unchanged. */
  private static final String[] CORE = {
    "io.leeway.model..",
    "io.leeway.link..",
    "io.leeway.relay",
    "io.leeway.relay.evidence",
    "io.leeway.relay.estimate",
    "io.leeway.relay.expression",
    "io.leeway.relay.membership",
    "io.leeway.catalog.state..",
    "io.leeway.coordinator.."
  };

  @Test
  void answersAreMadeWithoutKnowingWhatWasIntended() {
    noClasses()
        .that()
        .resideInAnyPackage(
            "..coordinator.evidence..",
            "..model.reduction..",
            "..coordinator.round..",
            "..coordinator.aggregation..",
            "..coordinator.probe..",
            "..coordinator.evaluation..",
            "..coordinator.notice..",
            "..coordinator.delivery..",
            "..coordinator.answer..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("..coordinator.allocation..", "..coordinator.zone..")
        .check(LEEWAY);
  }

  @Test
  void answersFlowFromEvaluationThroughAlertsToDelivery() {
    noClasses()
        .that()
        .resideInAnyPackage(
            "..coordinator.evidence..",
            "..coordinator.answer..",
            "..coordinator.terms..",
            "..coordinator.delivery..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("..coordinator.alert..")
        .check(LEEWAY);
    noClasses()
        .that()
        .resideInAnyPackage("..coordinator.alert..", "..coordinator.delivery..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("..coordinator.evaluation..", "..coordinator.round..")
        .check(LEEWAY);
    noClasses()
        .that()
        .resideOutsideOfPackage("..coordinator.alert..")
        .should()
        .callMethod(LatestAnswers.class, "offer", Answer.class)
        .check(LEEWAY);
  }

  @Test
  void noAnswerReadsAPage() {
    noClasses()
        .that()
        .resideInAnyPackage(
            "..coordinator.evidence..", "..coordinator.answer..", "..coordinator.evaluation..")
        .should()
        .dependOnClassesThat()
        .belongToAnyOf(Page.class, Pages.class)
        .check(LEEWAY);
  }

  @Test
  void onlyTheWiringKnowsOfEstimates() {
    noClasses()
        .that()
        .resideOutsideOfPackages("..estimate", "io.leeway.coordinator", "io.leeway.relay")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("io.leeway..estimate")
        .check(LEEWAY);
  }

  @Test
  void anAgentsFeedsKnowNothingOfItsWindowsOrItsGraph() {
    noClasses()
        .that()
        .resideInAnyPackage("io.leeway.agent.series", "io.leeway.agent.series.value")
        .and()
        .haveNameNotMatching(".*\\.SeriesStore(\\$.*)?")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("io.leeway.agent.series.window", "io.leeway.agent.series.graph")
        .check(LEEWAY);
  }

  @Test
  void theCoresPackagesFormNoCycle() {
    slices().matching("io.leeway.coordinator.(*)..").should().beFreeOfCycles().check(LEEWAY);
    slices().matching("io.leeway.model.(*)..").should().beFreeOfCycles().check(LEEWAY);
    slices().matching("io.leeway.agent.series.(*)..").should().beFreeOfCycles().check(LEEWAY);
  }

  @Test
  void aRelayKnowsNoQueries() {
    noClasses()
        .that()
        .resideInAPackage("io.leeway.relay..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "..model.query..",
            "io.leeway.catalog..",
            "io.leeway.coordinator..",
            "io.leeway.server..")
        .check(LEEWAY);
  }

  @Test
  void theCoreHasNoThreadSocketOrDiskOfItsOwn() {
    noClasses()
        .that()
        .resideInAnyPackage(CORE)
        .should()
        .dependOnClassesThat()
        .haveNameMatching(
            "java\\.(util\\.concurrent|nio\\.channels|nio\\.file)\\..*|java\\.lang\\.Thread"
                + "|java\\.io\\.File.*|java\\.net\\.(Datagram|Server)?Socket|io\\.(netty|vertx)\\..*")
        .check(LEEWAY);
  }

  @Test
  void theCoreIsHandedItsTimeAndItsRandomness() {
    noClasses()
        .that()
        .resideInAnyPackage(CORE)
        .should()
        .accessField(Clock.class, "SYSTEM")
        .orShould()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(Instant.class, "now")
        .orShould()
        .callMethod(Math.class, "random")
        .check(LEEWAY);
  }

  /** A wait belongs in the class of its phase, beside the inequalities that it must keep. */
  @Test
  void everyWaitOfTheProtocolIsInTheTimetable() {
    noFields()
        .that()
        .areDeclaredInClassesThat(
            resideInAnyPackage(CORE)
                .and(not(resideInAPackage("io.leeway.model..")))
                .or(equivalentTo(Source.class)))
        .and()
        .areStatic()
        .should()
        .haveNameMatching(".*_(NS|US|MS|S|SECONDS)")
        .orShould()
        .haveRawType(Duration.class)
        .check(LEEWAY);
  }

  @Test
  void theAgentLibraryDragsNothingIn() {
    classes()
        .that()
        .resideInAnyPackage("io.leeway.agent..", "io.leeway.protocol..")
        .should()
        .onlyDependOnClassesThat()
        .resideInAnyPackage(
            "io.leeway.agent..", "io.leeway.protocol..", "java..", "javax..", "org.jspecify..")
        .check(LEEWAY);
  }

  @Test
  void aCoordinatorKnowsNoRelayCode() {
    noClasses()
        .that()
        .resideInAnyPackage("io.leeway.coordinator..", "io.leeway.server..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("io.leeway.relay..")
        .check(LEEWAY);
  }

  /** This module's class path is what goes into a release. */
  @Test
  void aReleaseHasNothingThatOnlyTestsOrMeasures() {
    noClasses()
        .should()
        .resideInAnyPackage(
            "io.leeway.bench..",
            "io.leeway.commands..",
            "io.leeway.simulation..",
            "io.leeway.workload..")
        .check(LEEWAY);
    assertThat(Allocator.values()).containsExactly(Allocator.PRICED, Allocator.EQUAL);
  }

  @Test
  void dataStructuresReportNoProgress() {
    noClasses()
        .that()
        .resideInAnyPackage("io.leeway.model..", "io.leeway.catalog..")
        .and()
        .haveNameNotMatching(".*\\.(Progress|RosterScanner|CatalogReplica)(\\$.*)?")
        .should()
        .dependOnClassesThat()
        .areAssignableTo(Progress.class)
        .check(LEEWAY);
  }

  @Test
  void theServersPackagesFormNoCycle() {
    slices().matching("io.leeway.server.http.(*)..").should().beFreeOfCycles().check(LEEWAY);
  }

  /** A measured error can hide a pause of the host, so only the setting "chrony" may choose it. */
  @Test
  void chronydIsBelievedOnlyWhereASettingNamesIt() {
    classes()
        .that()
        .belongToAnyOf(ChronyMonitor.class)
        .should()
        .onlyHaveDependentClassesThat()
        .belongToAnyOf(ChronyMonitor.class, Notation.class)
        .check(LEEWAY);
    assertThat(Notation.clockError("none").boundUs()).isEmpty();
    assertThat(Notation.clockError("7ms").boundUs()).hasValue(7_000);
  }
}
