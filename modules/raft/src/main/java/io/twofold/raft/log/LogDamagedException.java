package io.twofold.raft.log;

import java.io.IOException;

/** Data that the log once synced is missing or fails its checksum. */
public final class LogDamagedException extends IOException {
  private final String detail;

  LogDamagedException(String detail) {
    super(
        "the write-ahead log is damaged: "
            + detail
            + ". If this node's shards have other replicas, replace its disk and restart it with an"
            + " empty data directory; otherwise restore a backup");
    this.detail = detail;
  }

  /** Returns the damage alone, without the advice for a node that cannot repair it. */
  String getDetail() {
    return detail;
  }
}
