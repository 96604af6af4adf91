package io.twofold.cli;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import io.twofold.replication.ReplicatedStore;
import io.twofold.storage.Directories;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Maven forbids cycles between modules. This forbids what its transitive dependencies allow. */
class ModuleBoundariesTest {
  private static final List<Path> MODULES =
      Arrays.stream(new File("..").listFiles()).map(File::toPath).toList();
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .importPaths(MODULES.stream().map(module -> module.resolve("target/classes")).toList());

  private static final String DEPENDENCIES =
      """
      model                | model
      runtime              | runtime
      raft                 | runtime
      storage              | runtime
      replication          | model runtime raft storage
      objectstore          | model runtime storage
      document.cold        | model runtime objectstore
      document.json        | model runtime
      document.store       | model runtime replication document.json document.cold
      transaction          | model runtime replication api
      rowstore             | model runtime replication transaction api.wire
      document.participant | model runtime replication transaction api.wire document.json document.store document.external document.cold
      document.external    | model runtime replication document.json document.store
      mongodb              | model runtime replication document.json document.store document.external
      postgres             | model runtime replication rowstore transaction.textheld
      coordinator          | model runtime replication transaction api
      api                  | model
      client               | model api
      archive              | model runtime api raft storage replication topology snapshot backup objectstore document.participant
      s3                   | objectstore
      checker              | model
      bench                | model api client
      topology             | model runtime raft replication api
      snapshot             | model runtime raft storage replication transaction api topology rowstore document coordinator
      backup               | model runtime storage replication transaction topology rowstore document coordinator snapshot
      node                 | model runtime raft storage replication transaction api topology rowstore document coordinator snapshot archive objectstore
      server               | model runtime api coordinator
      embedded             | model runtime storage topology node server client objectstore
      databases            | runtime
      configuration        | model runtime storage topology document.participant backup node server objectstore s3
      localcluster         | model runtime storage replication topology rowstore postgres mongodb databases client bench configuration
      transfer             | model runtime storage replication transaction api.wire topology rowstore document coordinator node.imports postgres mongodb backup server client configuration snapshot archive objectstore
      simulator            | model runtime simulation raft storage replication transaction api topology rowstore document coordinator snapshot backup node checker archive objectstore
      """;

  static Stream<String[]> listDependencies() {
    return DEPENDENCIES.lines().map(line -> line.split(" +\\| "));
  }

  @Test
  void everyModuleBelowTheCommandHasARule() throws IOException {
    List<String> names = listDependencies().map(rule -> rule[0].replaceFirst("\\..*", "")).toList();

    for (Path module : MODULES) {
      assertThat(Directories.list(module.resolve("src/main/java/io/twofold")))
          .map(path -> path.getFileName().toString())
          .filteredOn(name -> !name.equals("cli"))
          .isSubsetOf(names);
    }
  }

  @ParameterizedTest(name = "{0} uses only {1}")
  @MethodSource("listDependencies")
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
