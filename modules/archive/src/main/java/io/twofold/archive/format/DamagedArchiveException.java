package io.twofold.archive.format;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** An object of an archive is missing, or has other bytes than were written. */
public final class DamagedArchiveException extends IOException {
  private static final long serialVersionUID = 1;

  public DamagedArchiveException(String message) {
    super(message);
  }

  static DamagedArchiveException ofMissing(String objectName) {
    return new DamagedArchiveException("archive object " + objectName + " is missing");
  }

  public static DamagedArchiveException ofDamaged(String objectName, @Nullable String cause) {
    return new DamagedArchiveException("archive object " + objectName + " is damaged: " + cause);
  }
}
