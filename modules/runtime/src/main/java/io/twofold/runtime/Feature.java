package io.twofold.runtime;

import java.util.stream.Stream;

/**
 * The version gates: each format or behaviour that the previous release lacks, with the cluster
 * version that enables it (R75). Decoders never consult a gate, since nodes learn of a version at
 * different times. See docs/internals/versions.md.
 */
public enum Feature {
  /** Every shard logs its dependencies (R39). */
  DEPENDENCY_LOGGING(5),

  /** The cluster version rises only by finalization (R76). */
  ROLLING_UPGRADE(5),

  /** A forwarded request that is sampled ends with its trace context. */
  TRACING(6),

  /** An index rejects a second record with the same values. */
  UNIQUE_INDEXES(6),

  /** A table's rows refer to rows of another table. */
  FOREIGN_KEYS(6),

  /** The column types, constraints and defaults of ordinary PostgreSQL schemas. */
  COLUMN_TYPES(6),

  /** Indexes on document paths. */
  DOCUMENT_INDEXES(6),

  /** MongoDB collections whose ids are not strings. */
  DOCUMENT_KEY_TYPES(6),

  /** MongoDB collections whose indexes reject some documents. */
  DOCUMENT_DRY_RUNS(6),

  /** A document shard keeps its flushed changes, and writes them again to an older MongoDB. */
  DOCUMENT_REPLAY(7),

  /** A row shard's leader draws from PostgreSQL's sequences, and logs their last values. */
  LOGGED_SEQUENCES(7),
  /** An attached {@code inet} column is read as PostgreSQL prints it. */
  PRINTED_TYPES(7),
  /** The answer to a probe names the end of a log that its sender has lost. */
  DISCARDED_LOG_POSITIONS(7),
  /** A commit tells each participant the log positions of the other voters. */
  VOTER_POSITIONS(7),
  /** A prepare names the other voters, and a reply the shards that its sender has not heard. */
  SHARD_COMPARISONS(7),

  /** An import adds its indexes and constraints before it publishes its data. */
  IMPORT_INDEXES(7),

  /** An export's rows fire no trigger, and may have the values of generated columns. */
  EXPORTED_ROWS(7),

  /** MongoDB ids of the type long that fit an int: as a key type, and in backups and imports. */
  LONG_KEYS(7),

  /** Every token below admin owns its transactions, and the check of a refused step names it. */
  HANDLE_OWNERS(7),

  /** A token with a scope has no id outside its prefixes, even if it has none (R152). */
  REQUIRED_ID_PREFIXES(7),

  /** A scoped token's row write names the tables that its triggers must not reference. */
  SCOPED_TRIGGER_REFERENCES(7),

  /** An operator lowers a watermark of ids that wrong clocks have put into the future. */
  UNUSED_ID_TIMES(7),

  /** The times of restore points may step back, and the metadata shard records each point. */
  ARCHIVE_POINT_RUNS(7),

  /** A coordinator shard stores the feed's epochs under a key of their own, and keeps more. */
  SEPARATE_FEED_EPOCHS(7),

  /** A request's fingerprint has a cryptographic hash. */
  STRONG_FINGERPRINTS(7),

  /** A backup and its export have a format version that release 0.6.0 refuses. */
  VERSIONED_BACKUPS(7),

  /** An expression may have a name in backticks. */
  QUOTED_NAMES(7),
  /** Several scans lock one range, which a prepare record can then hold exclusively. */
  COMMON_RANGES(7),
  /** The catalog keeps dropped and renamed definitions, under which resends are compared. */
  FORMER_DEFINITIONS(7),
  /** The change log names an added index, so that additions of other indexes stay applicable. */
  INDEX_CHANGE_SUBJECTS(7),
  /** A node that checks a constraint tells the others how far it has come. */
  CHECK_PROGRESS(7),

  /** A zero byte counts once toward the limit of a row's indexed values. */
  SPARSE_INDEX_VALUES(7),

  /** An index orders a type that is held as text by its values (R117). */
  INDEX_SORT_TYPES(7),

  /** The retry of a claim of a unique value in a collection takes an ordering lock (R167). */
  DOCUMENT_ORDERING_LOCKS(7),

  /** An attachment makes constraints pending until the data has been checked again. */
  CONSTRAINT_REVALIDATION(7),

  // Cohorts.

  /** A coordinator sends the steps of many attempts to a participant in one message. */
  COHORTS(8),

  // Participants.

  /** A participant preempts a blocked holder, which its coordinator restarts later (R340). */
  WAIT_DEPTH_LIMIT(8),

  // Clients and gateways.

  // Leadership.

  /** Nodes report their latency to each peer whose release has this version. */
  LATENCY_REPORTS(8),

  // Storage.

  // The cold tier and the export.

  /** The bodies of old documents move to an object store. */
  COLD_TIER(8),

  // Restarts and membership.

  /** A shard without a recovered majority resumes only in a new restart epoch (R301). */
  RESTART_EPOCHS(8),

  // Imports and external databases.

  /** An index orders {@code jsonb}, {@code citext} and further arrays by their values (R117). */
  FURTHER_SORT_TYPES(8),

  /** The catalog has the default that PostgreSQL has changed, for copies of its table. */
  CHANGED_DEFAULTS(8),

  // Outcomes.

  /** A coordinator shard stores many outcomes in one record. */
  OUTCOME_BLOCKS(8);

  private final int version;

  Feature(int version) {
    this.version = version;
  }

  /** Returns the highest cluster version of this build. */
  static int getLatestVersion() {
    return Stream.of(values()).mapToInt(Feature::getVersion).max().orElseThrow();
  }

  public int getVersion() {
    return version;
  }

  public boolean isEnabledAt(int clusterVersion) {
    return clusterVersion >= version;
  }
}
