package io.twofold.client;

/** What a node has reported about a batch that it has only partly received. */
final class UploadProgress {
  private long batchNumber;
  private int elapsedTicks;
  private int durationTicks;

  /**
   * Records the {@code arriving_batch_number} of a reply batch, in which 0 ends the upload. Returns
   * whether it starts another upload.
   */
  boolean recordReport(long arrivingBatchNumber) {
    boolean hasChanged = arrivingBatchNumber != batchNumber;
    batchNumber = arrivingBatchNumber;
    if (hasChanged) {
      elapsedTicks = 0;
    }
    durationTicks = elapsedTicks;
    return hasChanged && isActive();
  }

  void countTick() {
    elapsedTicks += isActive() ? 1 : 0;
  }

  boolean isActive() {
    return batchNumber != 0;
  }

  /** Returns the ticks between the first report of the upload and the latest. */
  int getDurationTicks() {
    return durationTicks;
  }

  boolean containsCall(Call call) {
    return call.batchNumber == batchNumber;
  }
}
