package io.leeway.cli;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.equivalentTo;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaCodeUnit;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.leeway.agent.Rate;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.AnswerAssembler;
import io.leeway.coordinator.evidence.Claims;
import io.leeway.coordinator.evidence.Partial;
import io.leeway.link.Assignment;
import io.leeway.link.Frame;
import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.Layout;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Keeps the code of docs/internals/soundness.md apart from the code that only saves messages or
 * time.
 */
class TrustedCodeTest {
  private static final JavaClasses LEEWAY =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("io.leeway");

  private static final String[] TRUSTED = {
    "io.leeway.agent.series..",
    "io.leeway.agent.instrument",
    "io.leeway.daemon.input",
    "io.leeway.daemon.otlp",
    "io.leeway.link.evidence",
    "io.leeway.relay.evidence",
    "io.leeway.coordinator.evidence",
    "io.leeway.coordinator.answer",
    "io.leeway.coordinator.membership",
    "io.leeway.model.."
  };

  /** What the argument takes as given: the encoding, the clocks and the catalog. */
  private static final String[] FOUNDATIONS = {
    "io.leeway.protocol..", "io.leeway.catalog.state..", "io.leeway.coordinator.failure"
  };

  /** These make up messages and answers in order to test the system, and are no part of it. */
  private static final String[] TESTING = {"io.leeway.simulation..", "io.leeway.fuzz.."};

  @Test
  void trustedCodeUsesNothingUntrusted() {
    classes()
        .that()
        .resideInAnyPackage(TRUSTED)
        .should()
        .onlyDependOnClassesThat(
            resideInAnyPackage(TRUSTED)
                .or(resideInAnyPackage(FOUNDATIONS))
                .or(JavaClass.Predicates.resideOutsideOfPackage("io.leeway.."))
                .or(equivalentTo(Rate.class))
                .or(equivalentTo(Frame.class))
                .or(equivalentTo(Assignment.class))
                .or(equivalentTo(Assignment.Enrolled.class)))
        .check(LEEWAY);
  }

  @Test
  void onlyTrustedCodeMakesDigestsPartialsAndAnswers() {
    for (Class<?> type : List.of(Digest.class, Claims.class, Partial.class, Answer.class)) {
      LEEWAY.get(type).getConstructors().forEach(TrustedCodeTest::assertOnlyTrustedCodeCalls);
    }
    assertOnlyTrustedCodeCalls(AnswerAssembler.class, "confirmed");
    assertOnlyTrustedCodeCalls(AnswerAssembler.class, "unconfirmed");
  }

  @Test
  void onlyTrustedCodeChangesWhatHasBeenClaimed() {
    assertOnlyTrustedCodeCalls(Layout.class, "apply");
    assertOnlyTrustedCodeCalls(Layout.class, "scale");
  }

  private static void assertOnlyTrustedCodeCalls(Class<?> type, String method) {
    assertThat(LEEWAY.get(type).getMethods())
        .filteredOn(candidate -> candidate.getName().equals(method))
        .isNotEmpty()
        .allSatisfy(TrustedCodeTest::assertOnlyTrustedCodeCalls);
  }

  private static void assertOnlyTrustedCodeCalls(JavaCodeUnit code) {
    assertThat(code.getAccessesToSelf())
        .as("the callers of %s", code.getFullName())
        .allMatch(
            access ->
                resideInAnyPackage(TRUSTED)
                    .or(resideInAnyPackage(TESTING))
                    .test(access.getOriginOwner()));
  }
}
