package io.twofold.api.migration;

import io.twofold.api.v1.Proto;
import io.twofold.model.ImportRecord;
import io.twofold.model.StoreName;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Converts the import states of release 0.4.0, which kept one for each table and collection. */
public final class StoreImportMigration {
  /** No outcome names the token of an import that 0.4.0 finished. */
  private static final long FINISHED_TOKEN = 0;

  /** Ends the digest of a run that release 0.3.0 or an earlier one began. */
  private static final String BEGUN_WITHOUT_LOCK = "/true";

  private record RunKey(long token, String exportDigest, boolean mayHoldLaterCommits) {}

  private StoreImportMigration() {}

  /** Omits the lock of a run that stopped in its checks, and so had written nothing. */
  public static List<ImportRecord> convertStates(List<Proto.Catalog.StoreImport> states) {
    Map<RunKey, List<StoreName>> storesByRun = new LinkedHashMap<>();
    for (Proto.Catalog.StoreImport state : states) {
      if (state.getWriting() || !state.getRunDigest().isEmpty()) {
        RunKey run =
            new RunKey(
                state.getWriting() ? state.getRunVersion() : FINISHED_TOKEN,
                parseExportDigest(state.getRunDigest()),
                state.getWriting() && state.getRunDigest().endsWith(BEGUN_WITHOUT_LOCK));
        String[] kindAndName = state.getStoreKey().split(" ", 2);
        storesByRun
            .computeIfAbsent(run, unused -> new ArrayList<>())
            .add(new StoreName(kindAndName[0].equals("table"), kindAndName[1]));
      }
    }
    List<ImportRecord> records = new ArrayList<>();
    storesByRun.forEach(
        (run, stores) -> {
          ImportRecord.Phase phase =
              run.token == FINISHED_TOKEN
                  ? ImportRecord.Phase.PUBLISHED
                  : ImportRecord.Phase.LOADING;
          records.add(
              new ImportRecord(
                  run.token, phase, run.exportDigest, stores, 0, true, run.mayHoldLaterCommits));
        });
    return records;
  }

  /** {@code runDigest} is DATA/OPTIONS/WHOLE/FLAG, where WHOLE is empty without outcomes. */
  private static String parseExportDigest(String runDigest) {
    String[] parts = runDigest.split("/", -1);
    return parts.length > 2 && !parts[2].isEmpty() ? parts[2] : parts[0];
  }
}
