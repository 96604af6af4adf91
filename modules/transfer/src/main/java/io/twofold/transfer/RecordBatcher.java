package io.twofold.transfer;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** Groups records into batches, and passes each to a consumer with its name. */
final class RecordBatcher {
  private static final int MAX_BATCH_RECORDS = 250;
  private static final int MAX_BATCH_CHARACTERS = 512 << 10;

  private final String namePrefix;
  private final BiConsumer<String, List<InputRecord>> consumer;
  private List<InputRecord> batch = new ArrayList<>();
  private int batchCharacterCount;
  private long lastBatchLineNumber;
  private int batchIndexInLine;

  RecordBatcher(String namePrefix, BiConsumer<String, List<InputRecord>> consumer) {
    this.namePrefix = namePrefix;
    this.consumer = consumer;
  }

  void addRecord(InputRecord input) {
    if (batchCharacterCount + input.characterCount() > MAX_BATCH_CHARACTERS
        || batch.size() == MAX_BATCH_RECORDS) {
      flushBatch();
    }
    batch.add(input);
    batchCharacterCount += input.characterCount();
  }

  void flushBatch() {
    if (batch.isEmpty()) {
      return;
    }
    // Several batches start on one line if that holds a JSON array.
    long lineNumber = batch.getFirst().lineNumber();
    batchIndexInLine = lineNumber == lastBatchLineNumber ? batchIndexInLine + 1 : 0;
    lastBatchLineNumber = lineNumber;
    consumer.accept(
        namePrefix + lineNumber + (batchIndexInLine == 0 ? "" : "." + batchIndexInLine), batch);
    batch = new ArrayList<>();
    batchCharacterCount = 0;
  }
}
