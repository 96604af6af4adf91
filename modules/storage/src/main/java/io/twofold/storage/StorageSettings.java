package io.twofold.storage;

import io.twofold.runtime.Setting;
import io.twofold.runtime.Settings;
import io.twofold.runtime.system.JvmMemory;
import java.util.List;
import java.util.function.Function;

/** The settings of the storage layer. Each limit is for a whole node, shared by its replicas. */
public final class StorageSettings {
  public static final Setting<Long> MEMTABLE_MEMORY =
      Setting.addMinimum(
          "32KiB",
          declareMemoryLimit(
              "memtable_memory",
              "25%",
              "Native memory for writes that await a checkpoint. More means fewer checkpoints."));
  public static final Setting<Long> READ_CACHE_MEMORY =
      declareMemoryLimit(
          "read_cache_memory",
          "20%",
          "Native memory for the recently used values of the shards that are led here, or will be next.");
  public static final Setting<Long> BLOCK_CACHE_MEMORY =
      declareMemoryLimit(
          "block_cache_memory", "15%", "Native memory for RocksDB's blocks, indexes and filters.");
  public static final Setting<Long> COMPACTION_RATE =
      Setting.ofSize(
          "compaction_rate",
          "128MiB",
          "Bytes that checkpoints and compactions may write each second, so that they do not delay the log.");

  public static final List<Setting<?>> ALL =
      List.of(MEMTABLE_MEMORY, READ_CACHE_MEMORY, BLOCK_CACHE_MEMORY, COMPACTION_RATE);

  private StorageSettings() {}

  public static long sumNativeBytes(Settings settings) {
    return settings.get(MEMTABLE_MEMORY)
        + settings.get(READ_CACHE_MEMORY)
        + settings.get(BLOCK_CACHE_MEMORY);
  }

  private static Setting<Long> declareMemoryLimit(
      String key, String defaultValue, String description) {
    Function<String, Long> sizeParser = Setting.ofSize(key, defaultValue, description).parser();
    return new Setting<>(
        key,
        defaultValue,
        description + " A size, or a percentage of the maximum heap size.",
        text ->
            text.matches("\\d{1,3}%")
                ? JvmMemory.getHeapBytes() / 100 * Long.parseLong(text.replace("%", ""))
                : sizeParser.apply(text));
  }
}
