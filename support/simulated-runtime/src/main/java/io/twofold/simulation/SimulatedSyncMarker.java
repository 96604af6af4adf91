package io.twofold.simulation;

import io.twofold.runtime.Invariants;
import io.twofold.runtime.SyncMarker;
import org.jspecify.annotations.Nullable;

/** Shared memory, which a power loss clears. */
final class SimulatedSyncMarker implements SyncMarker {
  private final long locationId;
  private byte @Nullable [] value;
  private int bootCount;

  SimulatedSyncMarker(long locationId) {
    this.locationId = locationId;
  }

  @Override
  public long getLocationId() {
    return locationId;
  }

  @Override
  public byte @Nullable [] read() {
    return value == null ? null : value.clone();
  }

  @Override
  public void write(byte[] newValue) {
    Invariants.check(newValue.length <= 1024, "a witness value has at most 1,024 bytes");
    value = newValue.clone();
  }

  int getBootCount() {
    return bootCount;
  }

  void clear() {
    bootCount++;
    value = null;
  }
}
