package io.twofold.cli;

import static io.twofold.cli.ImportFixtures.KEY;
import static io.twofold.cli.ImportFixtures.changeSchema;
import static io.twofold.cli.ImportFixtures.countRecords;
import static io.twofold.cli.ImportFixtures.createTable;
import static io.twofold.cli.ImportFixtures.exportCluster;
import static io.twofold.cli.ImportFixtures.getStatus;
import static io.twofold.cli.ImportFixtures.readAmount;
import static io.twofold.cli.ImportFixtures.runImport;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.model.Catalog;
import io.twofold.model.ImportStep;
import io.twofold.model.Operation;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.model.StoreName;
import io.twofold.model.Value;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An export goes only into empty stores, and its import can be resumed, repeated and aborted. */
class ImportRerunTest extends ExportTarget {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void storeWithARecordRefusesTheImportAndStaysUnlocked(boolean isTable) {
    createTable(target, "stock", "amount");
    changeSchema(target, new SchemaChange.CreateCollection("trips"));
    target.commit("own", isTable ? PUT_ROW : new Operation.DocumentPut("trips", "other", "1"));
    Catalog catalog = target.getService().getCatalog().join();

    runImport(target, export, "--replace")
        .assertFailure((isTable ? "table stock" : "collection trips") + " is not empty");

    assertThat(target.getService().getCatalog().join()).isEqualTo(catalog);
    assertThat(getStatus(target, "setup")).isEqualTo(Status.UNDECIDED);
  }

  /** The steps leave the state of release 0.4.0 after a drop of one store and a stopped rerun. */
  @Test
  void rerunSkipsAStoreThatAnEarlierRunHasFinished() {
    runStoppingImport();
    String digest = fetchCatalog().imports().listUnfinished().getFirst().exportDigest();
    runImport(target, "--abort").assertSuccess();
    long token = beginImport(digest, StoreName.ofTable("stock"));
    target.getService().runImportStep(new ImportStep.Publish(token, null)).join();
    target.commit("own", new Operation.RowPut("stock", KEY, Map.of("amount", Value.of(9))));
    beginImport(digest, StoreName.ofCollection("trips"));

    resumeImport();

    assertThat(countRecords(target)).containsExactly(1, 1);
    assertThat(readAmount(target)).isEqualTo(Value.of(9));
    assertThat(resumeImport()).containsPattern("imported\\W+0");
  }

  @Test
  void noImportOverwritesACommit() {
    runImport(target, export).assertSuccess();
    target.commit("deposit", ADD, ADD);

    assertThat(runImport(target, export, "--replace", "--json").assertSuccess())
        .containsIgnoringWhitespaces("\"imported\":0", "\"skipped\":2");
    runImport(target, laterExport, "--replace").assertFailure("is not empty");
    runImport(target, export, "--replace", "--run-id=new").assertFailure("only to a single file");
    assertThat(runImport(target, "--abort", "--json").assertSuccess())
        .containsIgnoringWhitespaces("\"aborted_imports\":0");

    assertThat(readAmount(target)).isEqualTo(Value.of(7));
    assertThat(getStatus(target, "later")).isEqualTo(Status.UNDECIDED);
  }

  @Test
  void rerunUndoesNoDeleteUnlessAllStoresAreDropped() {
    runImport(target, export).assertSuccess();
    target.commit("delete", new Operation.RowDelete("stock", KEY));
    runImport(target, export).assertSuccess();
    assertThat(countRecords(target)).containsExactly(0, 1);

    changeSchema(target, new SchemaChange.DropTable("stock"));
    runImport(target, export).assertFailure("collection trips is not empty");
    changeSchema(target, new SchemaChange.DropCollection("trips"));
    runImport(target, export).assertSuccess();

    assertThat(countRecords(target)).containsExactly(1, 1);
  }

  @Test
  void stoppedImportAdmitsNoOtherExportAndNoChangeOfItsStores() {
    runStoppingImport();
    // A run that did not skip the table's batch would stop there.
    runStoppingImport();

    runImport(target, laterExport, "--replace").assertFailure("has not finished", "import --abort");
    for (SchemaChange change :
        List.of(
            new SchemaChange.DropTable("stock"),
            new SchemaChange.DropCollection("trips"),
            new SchemaChange.RenameColumn("stock", "amount", "total"),
            new SchemaChange.SetBounds("stock", "amount", null, Value.of(0)))) {
      assertThatThrownBy(() -> changeSchema(target, change))
          .hasMessageContaining("unfinished import");
    }

    resumeImport();
    assertThat(countRecords(target)).containsExactly(1, 1);
  }

  @Test
  void abortEmptiesTheStoresAndReleasesTheIds() throws IOException {
    runStoppingImport();

    runImport(target, "--abort").assertSuccess();

    assertThat(countRecords(target)).containsExactly(0, 0);
    assertThat(exportCluster(target, directory).resolve("outcomes/ids.jsonl")).isEmptyFile();
    assertThat(target.commit("setup", PUT_ROW).duplicate()).isFalse();
    assertThat(target.commit("resolved", ADD).duplicate()).isFalse();
  }

  @Test
  void abortedExportIsWrittenAgainFromItsStart() {
    runStoppingImport();
    runImport(target, "--abort", stoppingExport).assertSuccess();
    runStoppingImport();
    runImport(target, "--abort").assertSuccess();

    runImport(target, export).assertSuccess();

    assertThat(countRecords(target)).containsExactly(1, 1);
    assertThat(getStatus(target, "setup")).isEqualTo(Status.COMMITTED);
  }

  private long beginImport(String digest, StoreName store) {
    ImportStep begin = new ImportStep.Begin(fetchCatalog().version(), digest, List.of(store), 0);
    return target.getService().runImportStep(begin).join().token();
  }

  private Catalog fetchCatalog() {
    return target.getService().getCatalog().join();
  }
}
