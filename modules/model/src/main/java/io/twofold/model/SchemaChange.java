package io.twofold.model;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A change to the {@link Catalog}. Repeating a creation or an addition succeeds. */
public sealed interface SchemaChange {
  /** Returns whether the change only adds a definition, so that a late copy destroys nothing. */
  default boolean isAdditive() {
    return this instanceof CreateTable
        || this instanceof CreateCollection
        || this instanceof AttachTable
        || this instanceof AttachAllTables
        || this instanceof AlterAndAttachTables
        || this instanceof AttachCollection
        || this instanceof AttachCollectionWithOptions
        || this instanceof AddColumn
        || this instanceof AddCollectionIndex
        || this instanceof AddIndex;
  }

  /** Returns the table or collection that changes. Is empty for a change of several. */
  default Optional<StoreName> findStore() {
    StoreName store = null;
    if (this instanceof CreateTable create) {
      store = StoreName.ofTable(create.schema().name());
    } else if (this instanceof ColumnChange change) {
      store = StoreName.ofTable(change.table());
    } else if (this instanceof IndexChange change) {
      store = StoreName.ofTable(change.table());
    } else if (this instanceof CollectionIndexChange change) {
      store = StoreName.ofCollection(change.collection());
    } else if (this instanceof AttachTable attach) {
      store = StoreName.ofTable(attach.name());
    } else if (this instanceof DetachTable detach) {
      store = StoreName.ofTable(detach.name());
    } else if (this instanceof DropTable drop) {
      store = StoreName.ofTable(drop.name());
    } else if (this instanceof CreateCollection create) {
      store = StoreName.ofCollection(create.name());
    } else if (this instanceof AttachCollection attach) {
      store = StoreName.ofCollection(attach.name());
    } else if (this instanceof AttachCollectionWithOptions attach) {
      store = StoreName.ofCollection(attach.name());
    } else if (this instanceof DetachCollection detach) {
      store = StoreName.ofCollection(detach.name());
    } else if (this instanceof DropCollection drop) {
      store = StoreName.ofCollection(drop.name());
    } else if (this instanceof SetExpiry expiry) {
      store = expiry.store();
    } else if (this instanceof RemoveExpiry expiry) {
      store = expiry.store();
    }
    return Optional.ofNullable(store);
  }

  record CreateTable(TableSchema schema) implements SchemaChange {}

  /** With {@link KeyType#STRING}, an existing collection may have any key type. */
  record CreateCollection(String name, KeyType keyType) implements SchemaChange {
    public CreateCollection(String name) {
      this(name, KeyType.STRING);
    }
  }

  /** Takes over a table that exists in the cluster's PostgreSQL database, with its rows. */
  record AttachTable(String name) implements SchemaChange {}

  /** Takes over a collection that exists in the cluster's MongoDB database, with its documents. */
  record AttachCollection(String name) implements SchemaChange {}

  /**
   * Is {@link AttachCollection} with options.
   *
   * @param keyType null for that of the documents
   * @param mayAlter whether Twofold takes over its unique indexes until the detachment
   */
  record AttachCollectionWithOptions(String name, @Nullable KeyType keyType, boolean mayAlter)
      implements SchemaChange {}

  /**
   * Attaches each table of the cluster's PostgreSQL schema in turn. If any is refused, the request
   * is INVALID and names it, and the others stay attached.
   *
   * @param isManagedOnly whether to accept only the tables that the catalog already lists
   */
  record AttachAllTables(boolean isManagedOnly) implements SchemaChange {}

  /**
   * Refuses further writes to a table, flushes it, and hands it back to its owner in PostgreSQL.
   * The feed shows that as a {@link DropTable}.
   */
  record DetachTable(String name) implements SchemaChange {}

  /**
   * Is {@link AttachAllTables}, but also runs the statements of the {@link AttachmentPlan}.
   *
   * @param names empty for every table of the schema
   */
  record AlterAndAttachTables(List<String> names) implements SchemaChange {
    public AlterAndAttachTables {
      names = List.copyOf(names);
    }
  }

  /** Is {@link DetachTable} for several tables at once. */
  record DetachTables(List<String> names) implements SchemaChange {
    public DetachTables {
      names = List.copyOf(names);
      if (names.isEmpty()) {
        throw TwofoldException.invalid(
            ErrorCode.MALFORMED, "a detachment needs at least one table");
      }
    }
  }

  /** Is {@link DetachTable} for a collection in MongoDB. */
  record DetachCollection(String name) implements SchemaChange {}

  /** A change to one column of a table that stays in use. */
  sealed interface ColumnChange extends SchemaChange {
    String table();
  }

  /** Adds a column that is nullable or has a default, which existing rows take. */
  record AddColumn(String table, Column column) implements ColumnChange {}

  record RenameColumn(String table, String column, String newName) implements ColumnChange {}

  /** Removes a column outside the key. Its values never reappear, even if its name does. */
  record DropColumn(String table, String column) implements ColumnChange {}

  /**
   * Changes a column's bounds, unless a row violates the new ones.
   *
   * @param min null to keep the bound, or {@link Value#NULL} to remove it; likewise {@code max}
   */
  record SetBounds(String table, String column, @Nullable Value min, @Nullable Value max)
      implements ColumnChange {}

  /** A change to the secondary indexes of a table that stays in use. The feed does not show it. */
  sealed interface IndexChange extends SchemaChange {
    String table();

    String name();
  }

  /**
   * Adds an index, and completes once it serves. It is undone if a row's values are too large, or
   * violate its constraints. Those do not apply to a row with null in any of the columns.
   *
   * @param isUnique whether no two rows may have the same values
   * @param parentTable makes the index a foreign key: the values must be the key of a row there
   */
  record AddIndex(
      String table,
      String name,
      List<String> columns,
      boolean isUnique,
      @Nullable String parentTable)
      implements IndexChange {
    public AddIndex {
      columns = List.copyOf(columns);
    }

    public AddIndex(String table, String name, List<String> columns) {
      this(table, name, columns, false, null);
    }

    public static AddIndex ofUnique(String table, String name, List<String> columns) {
      return new AddIndex(table, name, columns, true, null);
    }

    public static AddIndex ofForeignKey(
        String table, String name, List<String> columns, String parentTable) {
      return new AddIndex(table, name, columns, false, parentTable);
    }
  }

  /**
   * Takes over a constraint that a database has enforced until its table's attachment, without a
   * check of the rows. Only an attachment applies it, and no client can send it.
   */
  record AdoptIndex(AddIndex definition) implements IndexChange {
    @Override
    public String table() {
      return definition.table();
    }

    @Override
    public String name() {
      return definition.name();
    }
  }

  record DropIndex(String table, String name) implements IndexChange {}

  /** A change to the indexes of a collection that stays in use. The feed does not show it. */
  sealed interface CollectionIndexChange extends SchemaChange {
    String collection();

    String name();
  }

  /**
   * Adds an index on JSON Pointers, and completes once it serves. A unique one is undone if two
   * documents have the same values.
   */
  record AddCollectionIndex(String collection, String name, List<String> paths, boolean isUnique)
      implements CollectionIndexChange {
    public AddCollectionIndex {
      paths = List.copyOf(paths);
    }

    public AddCollectionIndex(String collection, String name, List<String> paths) {
      this(collection, name, paths, false);
    }
  }

  /** Is {@link AdoptIndex} for a collection. */
  record AdoptCollectionIndex(AddCollectionIndex definition) implements CollectionIndexChange {
    @Override
    public String collection() {
      return definition.collection();
    }

    @Override
    public String name() {
      return definition.name();
    }
  }

  record DropCollectionIndex(String collection, String name) implements CollectionIndexChange {}

  record DropTable(String name) implements SchemaChange {}

  record DropCollection(String name) implements SchemaChange {}

  /** A change to {@link Catalog#expiryPolicies}. The feed shows only the deletions that follow. */
  sealed interface ExpiryChange extends SchemaChange {}

  /** Replaces the {@link ExpiryPolicy} of a table or collection. */
  record SetExpiry(StoreName store, @Nullable String column, Duration after, boolean isPaused)
      implements ExpiryChange {
    /** Deletes each row once {@code after} has passed since the time in its {@code column}. */
    public static SetExpiry ofTable(String table, String column, Duration after) {
      return new SetExpiry(StoreName.ofTable(table), column, after, false);
    }

    /** Deletes each document once {@code after} has passed since its last write. */
    public static SetExpiry ofCollection(String collection, Duration after) {
      return new SetExpiry(StoreName.ofCollection(collection), null, after, false);
    }
  }

  record RemoveExpiry(StoreName store) implements ExpiryChange {}

  /** Pauses every policy, as a restore does. */
  record PauseExpiry() implements ExpiryChange {}

  /** Resumes every policy, and has the shards accept the cluster's present time. */
  record ResumeExpiry() implements ExpiryChange {}
}
