package io.twofold.storage;

import java.util.ArrayList;
import java.util.List;

/** The entries of a scan, collected in its order up to a count limit and a size limit. */
public final class Page {
  private final List<KeyValue> entries = new ArrayList<>();
  private final int maxCount;
  private final int maxBytes;
  private long byteCount;

  public Page(int maxCount, int maxBytes) {
    this.maxCount = maxCount;
    this.maxBytes = maxBytes;
  }

  public void add(byte[] key, byte[] value) {
    entries.add(new KeyValue(key, value));
    byteCount += key.length + value.length;
  }

  /** Returns whether a limit is reached. A scan that returns a page that is not full is over. */
  public boolean isFull() {
    return entries.size() >= maxCount || byteCount > maxBytes;
  }

  public long getByteCount() {
    return byteCount;
  }

  public List<KeyValue> getEntries() {
    return entries;
  }

  public byte[] getLastKey() {
    return entries.getLast().key();
  }
}
