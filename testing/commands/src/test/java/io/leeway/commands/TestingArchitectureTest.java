package io.leeway.commands;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Test;

/** The rules of docs/internals/architecture.md for code that is not in a release. */
class TestingArchitectureTest {
  @Test
  void theJudgeSharesNoCodeWithWhatItJudges() {
    classes()
        .should()
        .onlyDependOnClassesThat(
            resideInAPackage("io.leeway.workload..").or(resideOutsideOfPackage("io.leeway..")))
        .check(
            new ClassFileImporter()
                .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
                .importPackages("io.leeway.workload"));
  }
}
