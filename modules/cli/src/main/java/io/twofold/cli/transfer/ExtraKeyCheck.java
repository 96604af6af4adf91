package io.twofold.cli.transfer;

import com.dynatrace.hash4j.hashing.Hashing;
import io.twofold.cli.CommandException;
import io.twofold.client.Snapshot;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.LongStream;

/** Finds keys that the cluster has and an export's file lacks. Keeps a 64-bit hash of each key. */
final class ExtraKeyCheck {
  private final InputFile file;
  private final ImportTarget target;
  private final long[] keyHashes;

  ExtraKeyCheck(InputFile file, ImportTarget target) {
    this.file = file;
    this.target = target;
    LongStream.Builder hashes = LongStream.builder();
    file.readRecords(input -> hashes.add(hashKey(target.formatKey(input.operation()))));
    keyHashes = hashes.build().sorted().toArray();
  }

  void requireNoExtraKeys(Snapshot snapshot) {
    Optional<String> extraKey =
        target
            .streamKeys(snapshot)
            .filter(key -> Arrays.binarySearch(keyHashes, hashKey(key)) < 0)
            .findFirst();
    if (extraKey.isPresent()) {
      throw new CommandException(
          "this cluster has the key %s, which %s lacks. It may be from an earlier import, and deleted by one of the export's transactions. Nothing was imported. Delete such keys or drop their table or collection, or give --keep-extra-keys if they belong to this cluster"
              .formatted(extraKey.get(), file.path()));
    }
  }

  private static long hashKey(String key) {
    return Hashing.xxh3_64().hashCharsToLong(key);
  }
}
