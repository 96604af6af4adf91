package io.twofold.transfer;

import com.dynatrace.hash4j.hashing.Hashing;
import io.twofold.client.Snapshot;
import io.twofold.configuration.CommandException;
import java.io.IOException;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;

/** Compares a store's keys with those of an export's file. Keeps a 64-bit hash of each key. */
final class ExistingKeyCheck {
  private final InputFile file;
  private final ImportTarget target;
  private final long[] keyHashes;
  private final long[] unwrittenKeyHashes;

  /** The keys of {@code doneBatches} are neither shared nor extra. */
  ExistingKeyCheck(
      InputFile file, ImportTarget target, FileImport fileImport, Set<String> doneBatches)
      throws IOException {
    this.file = file;
    this.target = target;
    keyHashes = hashKeysExcept(fileImport, Set.of());
    unwrittenKeyHashes =
        doneBatches.isEmpty() ? keyHashes : hashKeysExcept(fileImport, doneBatches);
  }

  private long[] hashKeysExcept(FileImport fileImport, Set<String> doneBatches) throws IOException {
    LongStream.Builder hashes = LongStream.builder();
    fileImport.readRecordsExcept(
        doneBatches, input -> hashes.add(hashKey(target.formatKey(input.operation()))));
    return hashes.build().sorted().toArray();
  }

  /**
   * A <em>shared</em> key is in the store and the file, and an <em>extra</em> key in the store.
   * Returns whether a key is shared.
   */
  boolean checkKeys(Snapshot snapshot, boolean allowsSharedKeys, boolean allowsExtraKeys) {
    LongAdder sharedCount = new LongAdder();
    target
        .streamKeys(snapshot)
        .forEach(
            key -> {
              long hash = hashKey(key);
              boolean isShared = Arrays.binarySearch(unwrittenKeyHashes, hash) >= 0;
              if (isShared && !allowsSharedKeys) {
                throw new CommandException(
                    "the key %s of %s already exists. Nothing was imported. Use --replace to overwrite what exists"
                        .formatted(key, file.path()));
              } else if (!allowsExtraKeys && Arrays.binarySearch(keyHashes, hash) < 0) {
                throw new CommandException(
                    "this cluster has the key %s, which %s lacks. An import deletes nothing, so it could leave half of a transaction. Nothing was imported. Delete such keys or drop their table or collection, or give --keep-extra-keys if they are independent of the export"
                        .formatted(key, file.path()));
              }
              sharedCount.add(isShared ? 1 : 0);
            });
    return sharedCount.sum() > 0;
  }

  private static long hashKey(String key) {
    return Hashing.xxh3_64().hashCharsToLong(key);
  }
}
