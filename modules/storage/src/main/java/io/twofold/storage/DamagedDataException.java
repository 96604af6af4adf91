package io.twofold.storage;

import java.io.IOException;

/** Stored data fails its checksum or is incomplete. A copy from another replica can replace it. */
public final class DamagedDataException extends IOException {
  public DamagedDataException(String message) {
    super(message);
  }
}
