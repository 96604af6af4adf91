package io.twofold.simulation.engine;

import io.twofold.storage.SideLog;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A side log whose records are durable at once. */
final class MemorySideLog implements SideLog {
  private final List<byte[]> records = new ArrayList<>();

  @Override
  public void appendRecord(byte[] sideRecord) {
    records.add(sideRecord);
  }

  @Override
  public void sync() {}

  @Override
  public boolean readRecords(Consumer<byte[]> visitor) {
    records.forEach(visitor);
    return true;
  }

  @Override
  public void clear() {
    records.clear();
  }
}
