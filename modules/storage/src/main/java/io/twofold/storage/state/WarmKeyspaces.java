package io.twofold.storage.state;

import java.util.List;

/**
 * What a follower prepares for its leadership. A leader learns this from its reads, of which a
 * follower has none.
 *
 * @param cached the keyspaces of the records that transactions read; none is transient
 * @param filtered those in which they look for keys that are absent
 */
public record WarmKeyspaces(List<Byte> cached, List<Byte> filtered) {
  public static final WarmKeyspaces NONE = new WarmKeyspaces(List.of(), List.of());
}
