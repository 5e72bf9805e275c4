package io.leeway.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.leeway.protocol.time.Clock;
import java.time.Instant;
import org.junit.jupiter.api.Test;

/** The rules that docs/architecture.md states. Maven enforces those between modules. */
class ArchitectureTest {
  private static final JavaClasses LEEWAY =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("io.leeway");

  @Test
  void answersAreMadeWithoutKnowingWhatWasIntended() {
    noClasses()
        .that()
        .resideInAnyPackage(
            "..core.evidence..", "..core.reduction..", "..core.round..", "..core.answer..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("..core.allocation..", "..core.zone..")
        .check(LEEWAY);
  }

  @Test
  void theCoresPackagesFormNoCycle() {
    slices().matching("io.leeway.core.(*)..").should().beFreeOfCycles().check(LEEWAY);
  }

  @Test
  void aRelayKnowsNoQueries() {
    noClasses()
        .that()
        .resideInAPackage("..core.relay..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("..core.query..", "..core.catalog..", "..core.terms..")
        .check(LEEWAY);
  }

  @Test
  void theCoreHasNoThreadSocketOrDiskOfItsOwn() {
    noClasses()
        .that()
        .resideInAPackage("io.leeway.core..")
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
        .resideInAPackage("io.leeway.core..")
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
  void theJudgeSharesNoCodeWithWhatItJudges() {
    noClasses()
        .that()
        .resideInAPackage("io.leeway.workload..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("io.leeway.core..", "io.leeway.protocol..", "io.leeway.agent..")
        .check(LEEWAY);
  }
}
