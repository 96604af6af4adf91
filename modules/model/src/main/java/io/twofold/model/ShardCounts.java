package io.twofold.model;

/** The number of shards of each role at a cluster's founding; see {@link ShardMap}. */
public record ShardCounts(int coordinator, int row, int document) {
  public int getCount(Role role) {
    return switch (role) {
      case COORDINATOR -> coordinator;
      case ROW -> row;
      case DOCUMENT -> document;
      case METADATA -> 1;
    };
  }
}
