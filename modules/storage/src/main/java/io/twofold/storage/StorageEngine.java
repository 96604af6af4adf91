package io.twofold.storage;

import java.io.IOException;
import java.util.List;

/** The databases of one node, one for each shard replica. Thread-safe. */
public interface StorageEngine extends AutoCloseable {
  /** Opening an engine deletes the databases whose names end with this. */
  String TEMPORARY_SUFFIX = ".deleted";

  /** Opens a database, creating an empty one if it is absent. */
  Database openDatabase(String name) throws IOException;

  /** Returns the names of the databases, which may include those of quarantined ones. */
  List<String> listDatabases() throws IOException;

  /** Begins or resumes the creation of an absent database from exported files. */
  DatabaseImport beginImport(String name) throws IOException;

  /** Deletes a database that is not open. A crash leaves it whole or absent. */
  void deleteDatabase(String name) throws IOException;

  /**
   * Moves a damaged database that is not open aside, so that its name is free. If one of that name
   * is in quarantine already, that older one stays and this one is deleted.
   */
  void quarantineDatabase(String name) throws IOException;

  /** Deletes the quarantined database of this name, if there is one, and its unlisted files. */
  void deleteQuarantinedDatabase(String name) throws IOException;

  /**
   * Deletes the files that openings have found beside a database's state. They may be a later
   * state, so the caller must know that the database has lost nothing.
   */
  void deleteUnlistedFiles(String name) throws IOException;

  /** Returns the temporary disk space that compacting any one database needs. Does not block. */
  long getCompactionWorkspaceBytes();

  /**
   * Returns the space that the databases will need once each has rewritten the files that it shares
   * with another, as after a split. Blocks.
   */
  long measureSharedBytes() throws IOException;

  /**
   * Hints that only the compactions that keep the databases writable should start. Does not block.
   */
  default void setDefersCompactions(boolean defers) {}

  /** Closes the engine and every database that is still open. */
  @Override
  void close();
}
