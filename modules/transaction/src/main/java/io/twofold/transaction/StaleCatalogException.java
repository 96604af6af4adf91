package io.twofold.transaction;

/** A stored result was read under a newer catalog than the one that is to decode it. */
public final class StaleCatalogException extends RuntimeException {
  public StaleCatalogException(String message) {
    super(message);
  }
}
