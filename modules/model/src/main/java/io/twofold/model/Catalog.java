package io.twofold.model;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One version of the tables and collections, by name.
 *
 * @param nextId the id of the next table or collection. Ids start at 1 and are never reused, so a
 *     smaller id that is not listed was dropped.
 * @param importedCatalogs the catalogs of the clusters whose outcomes were imported, newest first
 * @param feedId drawn when the change feed is enabled, or {@link #NO_FEED}
 * @param pendingChanges the changes that the feed may not have yet, oldest first
 * @param imports the imports of exports, with their locks
 * @param detachments those that run, and all finished ones, which a database must tell from drops
 * @param changedShardMap null while the cluster has its founding map; see {@link #getShardMap}
 * @param formerDefinitions see {@link FormerDefinitions}. Clients get only those of imported
 *     catalogs.
 */
public record Catalog(
    long version,
    int nextId,
    Map<String, Table> tables,
    Map<String, DocumentCollection> collections,
    List<Catalog> importedCatalogs,
    long feedId,
    List<PendingChange> pendingChanges,
    ImportLog imports,
    List<Detachment> detachments,
    @Nullable ShardMap changedShardMap,
    List<ExpiryPolicy> expiryPolicies,
    List<Catalog> formerDefinitions,
    Tiering tiering) {
  public static final long NO_FEED = 0;

  public static final Catalog EMPTY = new Catalog(0, 1, Map.of(), Map.of());
  private static final Pattern NAME = Pattern.compile("[A-Za-z_][A-Za-z0-9_-]{0,63}");

  /**
   * A table. A <em>value index</em> is the position in stored rows of a column outside the key. It
   * never changes, and is never reused.
   *
   * @param droppedIndexes the value indexes of dropped columns
   * @param alteredVersion the last version that ended the open transactions on the table, or 0
   * @param attachedVersion the last version that recorded an attachment of the table, or 0
   * @param checkedColumns for each column whose narrower bounds are still being checked, its
   *     definition with the bounds that every row is known to satisfy
   */
  public record Table(
      int id,
      TableSchema schema,
      List<Integer> droppedIndexes,
      long alteredVersion,
      long attachedVersion,
      List<Column> checkedColumns,
      TableIndexes indexes) {
    public Table {
      droppedIndexes = List.copyOf(droppedIndexes);
      checkedColumns = List.copyOf(checkedColumns);
    }

    public Table(int id, TableSchema schema) {
      this(id, schema, List.of(), 0, 0, List.of(), TableIndexes.NONE);
    }

    public Table withSchema(TableSchema newSchema) {
      return new Table(
          id, newSchema, droppedIndexes, alteredVersion, attachedVersion, checkedColumns, indexes);
    }

    public Table withIndexes(TableIndexes newIndexes) {
      return new Table(
          id, schema, droppedIndexes, alteredVersion, attachedVersion, checkedColumns, newIndexes);
    }

    public Table withAlteredVersion(long newVersion) {
      return new Table(
          id, schema, droppedIndexes, newVersion, attachedVersion, checkedColumns, indexes);
    }

    /** Returns a column with the bounds that every row is known to satisfy. */
    public Column getCheckedColumn(String name) {
      return checkedColumns.stream()
          .filter(column -> column.name().equals(name))
          .findAny()
          .orElseGet(() -> schema.getColumn(name));
    }

    /** Returns the schema with the bounds that every row is known to satisfy. */
    public TableSchema getCheckedSchema() {
      return new TableSchema(
          schema.name(),
          schema.partitionKey(),
          schema.clusteringKey(),
          schema.columns().stream().map(column -> getCheckedColumn(column.name())).toList());
    }

    /**
     * Returns the bounds that a write must satisfy. While new bounds are checked these include the
     * old ones, so that a failed check can restore them. If the two are disjoint, only null fits.
     */
    public Bounds getEnforcedBounds(Column column) {
      return checkedColumns.stream()
          .filter(checked -> checked.name().equals(column.name()))
          .map(Column::getBounds)
          .reduce(column.getBounds(), Bounds::intersect);
    }

    Table withCheckedColumns(List<Column> columns) {
      return new Table(
          id, schema, droppedIndexes, alteredVersion, attachedVersion, columns, indexes);
    }

    List<Column> listCheckedColumnsExcept(String name) {
      return checkedColumns.stream().filter(column -> !column.name().equals(name)).toList();
    }

    /** Returns the value indexes by column name. */
    public Map<String, Integer> mapValueIndexes() {
      Set<Integer> dropped = new HashSet<>(droppedIndexes);
      Map<String, Integer> indexes = new HashMap<>();
      int index = 0;
      for (Column column : schema.columns()) {
        while (dropped.contains(index)) {
          index++;
        }
        if (!schema.isKeyColumn(column.name())) {
          indexes.put(column.name(), index++);
        }
      }
      return indexes;
    }
  }

  /**
   * A collection. The columns of its indexes are JSON Pointers.
   *
   * @param alteredVersion the last version that ended the open transactions on it, or 0
   */
  public record DocumentCollection(
      int id, String name, TableIndexes indexes, long alteredVersion, KeyType keyType) {
    public DocumentCollection(int id, String name) {
      this(id, name, TableIndexes.NONE, 0, KeyType.STRING);
    }

    /** Returns an index, or throws an INVALID {@link TwofoldException}. */
    public TableIndexes.Index getIndex(String indexName) {
      return indexes.getIndex(StoreName.ofCollection(name), indexName);
    }

    DocumentCollection withIndexes(TableIndexes newIndexes) {
      return new DocumentCollection(id, name, newIndexes, alteredVersion, keyType);
    }

    DocumentCollection withAlteredVersion(long newVersion) {
      return new DocumentCollection(id, name, indexes, newVersion, keyType);
    }
  }

  /**
   * The return of a table or collection to its owner. Writes are refused from {@code startVersion}
   * on, and the catalog lists it until {@code isFinished}.
   *
   * @param table the last definition of a recently detached table, for a standby that lacks its
   *     rows
   * @param minFences of a finished table: by row shard index, the fence from which a database has
   *     them all
   */
  public record Detachment(
      int storeId,
      boolean isTable,
      long startVersion,
      boolean isFinished,
      @Nullable Table table,
      List<Long> minFences) {
    public Detachment {
      minFences = List.copyOf(minFences);
    }

    Detachment toFinished(@Nullable Table lastTable, List<Long> fences) {
      return new Detachment(
          storeId, isTable, startVersion, true, lastTable, isTable ? fences : List.of());
    }
  }

  /**
   * A change that made {@code version} while the feed was enabled.
   *
   * @param storeId the table or collection that it created or altered, or 0
   */
  public record PendingChange(long version, SchemaChange change, int storeId) {}

  public Catalog {
    pendingChanges = List.copyOf(pendingChanges);
    detachments = List.copyOf(detachments);
    expiryPolicies = List.copyOf(expiryPolicies);
    tables = Collections.unmodifiableMap(new LinkedHashMap<>(tables));
    collections = Collections.unmodifiableMap(new LinkedHashMap<>(collections));
    importedCatalogs = List.copyOf(importedCatalogs);
    formerDefinitions = List.copyOf(formerDefinitions);
  }

  public Catalog(
      long version,
      int nextId,
      Map<String, Table> tables,
      Map<String, DocumentCollection> collections) {
    this(
        version,
        nextId,
        tables,
        collections,
        List.of(),
        NO_FEED,
        List.of(),
        ImportLog.EMPTY,
        List.of(),
        null,
        List.of(),
        List.of(),
        Tiering.NONE);
  }

  /** Returns this version's shard map, in a cluster that was founded with {@code foundingMap}. */
  public ShardMap getShardMap(ShardMap foundingMap) {
    return changedShardMap == null ? foundingMap : changedShardMap;
  }

  /** Returns this version with {@code newMap}, or with the founding map if that is null. */
  public Catalog withShardMap(@Nullable ShardMap newMap) {
    return new Catalog(
        version,
        nextId,
        tables,
        collections,
        importedCatalogs,
        feedId,
        pendingChanges,
        imports,
        detachments,
        newMap,
        expiryPolicies,
        formerDefinitions,
        tiering);
  }

  /** Returns the ids of the tables and collections for which a binding to {@code since} holds. */
  public Set<Integer> listIdsUnchangedSince(long since) {
    Set<Integer> ids = new HashSet<>();
    tables.values().stream()
        .filter(table -> table.alteredVersion <= since)
        .filter(table -> !isLockedAfter(StoreName.ofTable(table.schema.name()), since))
        .forEach(table -> ids.add(table.id));
    collections.values().stream()
        .filter(collection -> collection.alteredVersion <= since)
        .filter(collection -> !isLockedAfter(StoreName.ofCollection(collection.name), since))
        .forEach(collection -> ids.add(collection.id));
    detachments.stream()
        .filter(detachment -> detachment.startVersion > since)
        .forEach(detachment -> ids.remove(detachment.storeId));
    return ids;
  }

  public Optional<ExpiryPolicy> findExpiryPolicy(int storeId) {
    return expiryPolicies.stream().filter(policy -> policy.storeId() == storeId).findAny();
  }

  /** Returns the policies by table and collection, in the order of {@link #listStores}. */
  public Map<StoreName, ExpiryPolicy> mapExpiryPolicies() {
    if (expiryPolicies.isEmpty()) {
      return Map.of();
    }
    Map<Integer, ExpiryPolicy> policiesById = new HashMap<>();
    expiryPolicies.forEach(policy -> policiesById.put(policy.storeId(), policy));
    Map<StoreName, ExpiryPolicy> policies = new LinkedHashMap<>();
    listStores()
        .forEach(
            store -> policies.computeIfAbsent(store, name -> policiesById.get(name.getId(this))));
    return policies;
  }

  Catalog withExpiryPolicies(List<ExpiryPolicy> newPolicies) {
    return new Catalog(
        version,
        nextId,
        tables,
        collections,
        importedCatalogs,
        feedId,
        pendingChanges,
        imports,
        detachments,
        changedShardMap,
        newPolicies,
        formerDefinitions,
        tiering);
  }

  public Optional<Detachment> findDetachment(int storeId) {
    return detachments.stream().filter(detachment -> detachment.storeId == storeId).findAny();
  }

  public boolean isDetached(int storeId) {
    return findDetachment(storeId).filter(Detachment::isFinished).isPresent();
  }

  /** Returns the next version, in which the running detachment of {@code storeId} is finished. */
  public Catalog withDetached(int storeId, List<Long> minFences) {
    return Detachments.finishDetachment(this, storeId, minFences);
  }

  /** Returns this version for another cluster, whose databases have none of its detachments. */
  public Catalog withoutDetachments() {
    return withDetachments(version, List.of());
  }

  Catalog withDetachments(long newVersion, List<Detachment> newDetachments) {
    return new Catalog(
        newVersion,
        nextId,
        tables,
        collections,
        importedCatalogs,
        feedId,
        pendingChanges,
        imports,
        newDetachments,
        changedShardMap,
        expiryPolicies,
        formerDefinitions,
        tiering);
  }

  private boolean isLockedAfter(StoreName store, long since) {
    return imports.findLockHolder(store).filter(holder -> holder.token() > since).isPresent();
  }

  public List<StoreName> listStores() {
    return Stream.concat(
            tables.keySet().stream().map(StoreName::ofTable),
            collections.keySet().stream().map(StoreName::ofCollection))
        .toList();
  }

  /**
   * Returns a version whose feed, if it has one, reports that {@code stores} hold data that it
   * lacks. The feed orders changes by their versions, so each store takes one.
   */
  public Catalog withUnrecordedData(List<StoreName> stores) {
    if (!hasFeed()) {
      return this;
    }
    long newVersion = version;
    List<PendingChange> changes = new ArrayList<>(pendingChanges);
    for (StoreName store : stores) {
      SchemaChange attachment =
          store.isTable()
              ? new SchemaChange.AttachTable(store.name())
              : new SchemaChange.AttachCollection(store.name());
      changes.add(new PendingChange(++newVersion, attachment, store.getId(this)));
    }
    return new Catalog(
        newVersion,
        nextId,
        tables,
        collections,
        importedCatalogs,
        feedId,
        changes,
        imports,
        detachments,
        changedShardMap,
        expiryPolicies,
        formerDefinitions,
        tiering);
  }

  /** Returns the next version, or this one if it has {@code newImports}. */
  public Catalog withImports(ImportLog newImports) {
    return newImports.equals(imports)
        ? this
        : new Catalog(
            version + 1,
            nextId,
            tables,
            collections,
            importedCatalogs,
            feedId,
            pendingChanges,
            newImports,
            detachments,
            changedShardMap,
            expiryPolicies,
            formerDefinitions,
            tiering);
  }

  /**
   * Returns a version that lists {@code source} and its own imported catalogs, or this one. It
   * omits their former definitions, and then the oldest of them, until {@code isWithinLimit}
   * accepts the rest.
   */
  public Catalog withImported(Catalog source, Predicate<List<Catalog>> isWithinLimit) {
    Set<Catalog> merged = new LinkedHashSet<>();
    merged.add(source.withoutImported().withFormerDefinitions(source.formerDefinitions));
    merged.addAll(source.importedCatalogs);
    merged.addAll(importedCatalogs);
    List<Catalog> kept = new ArrayList<>(merged);
    if (!isWithinLimit.test(kept)) {
      kept = new ArrayList<>(kept.stream().map(FormerDefinitions::removeAll).distinct().toList());
    }
    while (!isWithinLimit.test(kept)) {
      kept.remove(kept.size() - 1);
    }
    return importedCatalogs.containsAll(kept)
        ? this
        : withImportedCatalogs(kept).withVersion(version + 1);
  }

  Catalog withImportedCatalogs(List<Catalog> catalogs) {
    return new Catalog(
        version,
        nextId,
        tables,
        collections,
        catalogs,
        feedId,
        pendingChanges,
        imports,
        detachments,
        changedShardMap,
        expiryPolicies,
        formerDefinitions,
        tiering);
  }

  public Catalog withFormerDefinitions(List<Catalog> definitions) {
    return new Catalog(
        version,
        nextId,
        tables,
        collections,
        importedCatalogs,
        feedId,
        pendingChanges,
        imports,
        detachments,
        changedShardMap,
        expiryPolicies,
        definitions,
        tiering);
  }

  public Catalog withVersion(long newVersion) {
    return new Catalog(
        newVersion,
        nextId,
        tables,
        collections,
        importedCatalogs,
        feedId,
        pendingChanges,
        imports,
        detachments,
        changedShardMap,
        expiryPolicies,
        formerDefinitions,
        tiering);
  }

  public Catalog withTiering(Tiering newTiering) {
    return new Catalog(
        version,
        nextId,
        tables,
        collections,
        importedCatalogs,
        feedId,
        pendingChanges,
        imports,
        detachments,
        changedShardMap,
        expiryPolicies,
        formerDefinitions,
        newTiering);
  }

  public boolean hasFeed() {
    return feedId != NO_FEED;
  }

  /**
   * Returns the next version, or this one if it has that feed. Ending a feed alters every table, so
   * that the column names of open transactions cannot reach a later feed after a rename.
   */
  public Catalog withFeedId(long newFeedId) {
    if (newFeedId == feedId) {
      return this;
    }
    Map<String, Table> newTables = new LinkedHashMap<>(tables);
    if (hasFeed()) {
      newTables.replaceAll(
          (name, table) ->
              new Table(
                  table.id,
                  table.schema,
                  table.droppedIndexes,
                  version + 1,
                  table.attachedVersion,
                  table.checkedColumns,
                  table.indexes));
    }
    return new Catalog(
        version + 1,
        nextId,
        newTables,
        collections,
        importedCatalogs,
        newFeedId,
        List.of(),
        imports,
        detachments,
        changedShardMap,
        expiryPolicies,
        formerDefinitions,
        tiering);
  }

  /** Returns the next version, or this one if no change up to {@code lastVersion} is pending. */
  public Catalog withRecordedChanges(long lastVersion) {
    List<PendingChange> remaining =
        pendingChanges.stream().filter(pending -> pending.version > lastVersion).toList();
    return remaining.size() == pendingChanges.size()
        ? this
        : new Catalog(
            version + 1,
            nextId,
            tables,
            collections,
            importedCatalogs,
            feedId,
            remaining,
            imports,
            detachments,
            changedShardMap,
            expiryPolicies,
            formerDefinitions,
            tiering);
  }

  /** Returns the id of an operation's table or collection, or throws like {@link #getTable}. */
  public int getStoreId(Operation operation) {
    return operation instanceof Operation.RowOperation row
        ? getTable(row.table()).id
        : getCollection(((Operation.DocumentOperation) operation).collection()).id;
  }

  /** Returns whether a write to a table or collection could precede its schema in the feed. */
  public boolean hasPendingChange(int storeId) {
    return pendingChanges.stream().anyMatch(pending -> pending.storeId == storeId);
  }

  public Catalog withoutImported() {
    return new Catalog(version, nextId, tables, collections);
  }

  /** Returns the next version, in which every row is known to satisfy a column's bounds. */
  public Catalog withCheckedBounds(String tableName, String columnName) {
    Table table = getTable(tableName);
    Map<String, Table> newTables = new LinkedHashMap<>(tables);
    newTables.put(tableName, table.withCheckedColumns(table.listCheckedColumnsExcept(columnName)));
    return withTables(version + 1, newTables);
  }

  public Catalog withTables(long newVersion, Map<String, Table> newTables) {
    return withStores(newVersion, newTables, collections);
  }

  Catalog withCollection(long newVersion, DocumentCollection collection) {
    Map<String, DocumentCollection> newCollections = new LinkedHashMap<>(collections);
    newCollections.put(collection.name, collection);
    return withStores(newVersion, tables, newCollections);
  }

  private Catalog withStores(
      long newVersion,
      Map<String, Table> newTables,
      Map<String, DocumentCollection> newCollections) {
    return new Catalog(
        newVersion,
        nextId,
        newTables,
        newCollections,
        importedCatalogs,
        feedId,
        pendingChanges,
        imports,
        detachments,
        changedShardMap,
        expiryPolicies,
        formerDefinitions,
        tiering);
  }

  /** Returns a table, or throws an INVALID {@link TwofoldException}. */
  public Table getTable(String name) {
    Table table = tables.get(name);
    if (table == null) {
      throw TwofoldException.invalid(ErrorCode.UNKNOWN_TABLE, "unknown table " + name);
    }
    return table;
  }

  /** Returns a collection, or throws an INVALID {@link TwofoldException}. */
  public DocumentCollection getCollection(String name) {
    DocumentCollection collection = collections.get(name);
    if (collection == null) {
      throw TwofoldException.invalid(ErrorCode.UNKNOWN_COLLECTION, "unknown collection " + name);
    }
    return collection;
  }

  /**
   * Returns the next version, or this one if it already has the change; throws if it is invalid.
   */
  public Catalog apply(SchemaChange change) {
    return Detachments.applyChange(this, change);
  }

  /** Is {@link #apply}, but leaves {@link #detachments} as they are. */
  Catalog applyDefinition(SchemaChange change) {
    Map<String, Table> newTables = new LinkedHashMap<>(tables);
    Map<String, DocumentCollection> newCollections = new LinkedHashMap<>(collections);
    ImportLog newImports = imports;
    int storeId = 0;
    if (change instanceof SchemaChange.CreateTable create) {
      storeId = nextId;
      TableSchema schema = create.schema();
      Table existing = newTables.putIfAbsent(schema.name(), new Table(nextId, schema));
      requireSameDefinition(
          existing == null
              || existing.schema.equals(schema)
              || SqlTraits.omitCopiedTypes(existing.schema).equals(schema),
          "table " + schema.name());
    } else if (change instanceof SchemaChange.CreateCollection create) {
      storeId = nextId;
      requireValidName(create.name(), "collection");
      DocumentCollection existing =
          newCollections.putIfAbsent(
              create.name(),
              new DocumentCollection(
                  nextId, create.name(), TableIndexes.NONE, 0, create.keyType()));
      requireSameDefinition(
          existing == null
              || create.keyType() == KeyType.STRING
              || create.keyType() == existing.keyType,
          "collection " + create.name());
      // The feed omits the key type, whose change a client of release 0.5.0 could not decode.
      change = new SchemaChange.CreateCollection(create.name());
    } else if (change instanceof SchemaChange.ColumnChange alter) {
      // The rest of an export might not fit the changed table.
      imports.requireUnlocked(StoreName.ofTable(alter.table()));
      storeId = getTable(alter.table()).id;
      newTables.put(alter.table(), ColumnChanges.apply(this, alter));
    } else if (change instanceof SchemaChange.IndexChange index) {
      new IndexChanges(this, newTables).applyChange(index);
    } else if (change instanceof SchemaChange.CollectionIndexChange index) {
      newCollections.put(index.collection(), CollectionIndexChanges.applyChange(this, index));
    } else if (change instanceof SchemaChange.AttachCollection attach) {
      DocumentCollection collection = getCollection(attach.name());
      newCollections.put(
          attach.name(), collection.withIndexes(collection.indexes.renewIds(version + 1)));
    } else if (change instanceof SchemaChange.AttachTable attach) {
      Table table = getTable(attach.name());
      storeId = table.id;
      newTables.put(
          attach.name(),
          new Table(
              table.id,
              table.schema,
              table.droppedIndexes,
              version + 1,
              version + 1,
              table.checkedColumns,
              table.indexes.renewIds(version + 1)));
    } else if (change instanceof SchemaChange.DropTable drop) {
      newTables.remove(getTable(drop.name()).schema.name());
      newImports = imports.withDroppedStore(StoreName.ofTable(drop.name()));
    } else if (change instanceof SchemaChange.DropCollection drop) {
      newImports = imports.withDroppedStore(StoreName.ofCollection(drop.name()));
      newCollections.remove(getCollection(drop.name()).name);
    }
    // Without indexes, this only tells the feed's readers that documents exist.
    boolean isAttachment = change instanceof SchemaChange.AttachCollection;
    if (newTables.equals(tables)
        && newCollections.equals(collections)
        && !(isAttachment && hasFeed())) {
      return this;
    }
    List<PendingChange> newPendingChanges = new ArrayList<>(pendingChanges);
    if (hasFeed()
        && !(change instanceof SchemaChange.IndexChange)
        && !(change instanceof SchemaChange.CollectionIndexChange)) {
      newPendingChanges.add(new PendingChange(version + 1, change, storeId));
    }
    boolean usedId = newTables.size() > tables.size() || newCollections.size() > collections.size();
    return new Catalog(
        version + 1,
        usedId ? nextId + 1 : nextId,
        newTables,
        newCollections,
        importedCatalogs,
        feedId,
        newPendingChanges,
        newImports,
        detachments,
        changedShardMap,
        ExpiryChanges.followChange(this, change),
        formerDefinitions,
        change instanceof SchemaChange.DropCollection drop
            ? tiering.withoutPolicy(getCollection(drop.name()).id)
            : tiering);
  }

  static void requireSameDefinition(boolean isSame, String subject) {
    if (!isSame) {
      throw TwofoldException.invalid(
          ErrorCode.ALREADY_EXISTS, subject + " already exists with a different definition");
    }
  }

  public static void requireValidName(String name, String kind) {
    if (!NAME.matcher(name).matches()) {
      throw TwofoldException.invalid(
          ErrorCode.MALFORMED, "%s name '%s' must match %s".formatted(kind, name, NAME));
    }
  }
}
