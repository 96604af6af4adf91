package io.twofold.model;

import java.util.Locale;

/** What a shard stores, and so which nodes hold it. */
public enum Role {
  COORDINATOR,
  ROW,
  DOCUMENT,
  /** The single shard of cluster metadata, which coordinator nodes hold. */
  METADATA;

  /** Returns the name used in configuration and output. */
  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns the role with {@code label}, or throws an INVALID {@link TwofoldException}. */
  public static Role parse(String label) {
    for (Role role : values()) {
      if (role.getLabel().equals(label)) {
        return role;
      }
    }
    throw TwofoldException.invalid(ErrorCode.MALFORMED, "role is not coordinator, row or document");
  }
}
