package io.twofold.model;

/** The release that this build belongs to. */
public final class Release {
  public static final String VERSION = "0.8.0";

  private Release() {}
}
