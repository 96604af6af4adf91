package io.twofold.cli;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.twofold.replication.ReplicatedStore;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Maven forbids cycles between modules. This forbids what its transitive dependencies allow. */
class ModuleBoundariesTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .withImportOption(location -> !location.contains("-tests.jar"))
          .importPackages("io.twofold");

  @ParameterizedTest(name = "{0} uses only {1}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          model                | model
          runtime              | runtime
          raft                 | runtime
          storage              | runtime
          replication          | model runtime raft storage
          document.json        | model runtime
          document.store       | model runtime replication document.json
          transaction          | model runtime replication api
          rowstore             | model runtime replication transaction api.wire
          document.participant | model runtime replication transaction api.wire document.json document.store document.external
          document.external    | model runtime replication document.json document.store
          mongodb              | model runtime replication document.json document.store document.external
          postgres             | model runtime replication rowstore
          coordinator          | model runtime replication transaction api
          api                  | model
          client               | model api
          checker              | model
          bench                | model api client
          """)
  void packageUsesOnlyItsDependencies(String name, String dependencies) {
    String[] allowed = toPatterns(name + " " + dependencies);

    noClasses()
        .that()
        .resideInAnyPackage(toPatterns(name))
        .should()
        .dependOnClassesThat(resideInAPackage("io.twofold..").and(not(resideInAnyPackage(allowed))))
        .check(CLASSES);
  }

  @Test
  void protocolCodeHasNoClockThreadOrSocketOfItsOwn() {
    noClasses()
        .that()
        .resideInAnyPackage(
            toPatterns("raft replication transaction rowstore document coordinator topology"))
        .should()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(Thread.class, ThreadLocalRandom.class)
        .orShould()
        .dependOnClassesThat()
        .resideInAnyPackage("java.net..", "java.nio.channels..", "io.twofold.runtime.system..")
        .check(CLASSES);
  }

  @Test
  void benchmarkPackagesHaveNoCycle() {
    slices()
        .matching("io.twofold.(**)")
        .should()
        .beFreeOfCycles()
        .check(CLASSES.that(resideInAPackage("io.twofold.bench..")));
  }

  @Test
  void documentStoreDoesNotDependOnTerms() {
    noClasses()
        .that()
        .resideInAnyPackage(toPatterns("document.store"))
        .should()
        .callMethod(ReplicatedStore.class, "term")
        .check(CLASSES);
  }

  private static String[] toPatterns(String names) {
    return Arrays.stream(names.split(" "))
        .map(name -> "io.twofold." + name + "..")
        .toArray(String[]::new);
  }
}
