package io.twofold.model;

/** The name of a table or of a collection. The two kinds have separate namespaces. */
public record StoreName(boolean isTable, String name) {
  public static StoreName ofTable(String name) {
    return new StoreName(true, name);
  }

  public static StoreName ofCollection(String name) {
    return new StoreName(false, name);
  }

  public static StoreName of(Operation operation) {
    return operation instanceof Operation.RowOperation row
        ? ofTable(row.table())
        : ofCollection(((Operation.DocumentOperation) operation).collection());
  }

  public boolean existsIn(Catalog catalog) {
    return (isTable ? catalog.tables() : catalog.collections()).containsKey(name);
  }

  /** Returns the store's id, or throws like {@link Catalog#getTable}. */
  public int getId(Catalog catalog) {
    return isTable ? catalog.getTable(name).id() : catalog.getCollection(name).id();
  }

  /** Returns the store's indexes, or throws like {@link Catalog#getTable}. */
  public TableIndexes getIndexes(Catalog catalog) {
    return isTable ? catalog.getTable(name).indexes() : catalog.getCollection(name).indexes();
  }

  public SchemaChange createIndexDrop(String indexName) {
    return isTable
        ? new SchemaChange.DropIndex(name, indexName)
        : new SchemaChange.DropCollectionIndex(name, indexName);
  }

  @Override
  public String toString() {
    return (isTable ? "table " : "collection ") + name;
  }
}
