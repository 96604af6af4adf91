package io.twofold.transfer;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.twofold.client.Snapshot;
import java.util.Arrays;

/** Compares a store's records with those of an export's file. Keeps a 64-bit hash of each. */
final class EqualRecordCheck {
  private EqualRecordCheck() {}

  /** Throws unless writing {@code file} would leave {@code target} unchanged. */
  static void requireEqualRecords(Snapshot snapshot, InputFile file, ImportTarget target) {
    Hasher64 hasher = Hashing.xxh3_64();
    long[] storedHashes =
        target.streamRecords(snapshot).mapToLong(hasher::hashCharsToLong).sorted().toArray();
    file.readRecords(
        input -> {
          long hash = hasher.hashCharsToLong(target.formatRecord(input.operation()));
          if (Arrays.binarySearch(storedHashes, hash) < 0) {
            throw ExportImport.createReloadError(
                "this export has no new commit, so it could undo a later write to the key %s of %s"
                    .formatted(target.formatKey(input.operation()), target.getStoreKey()));
          }
        });
  }
}
