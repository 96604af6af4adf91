package io.twofold.postgres;

import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.TableIndexes;
import io.twofold.model.TwofoldException;
import java.sql.SQLException;

/** A unique index compares a type that is held as text by that text, which must be canonical. */
final class UniqueIndexTypes {
  /** Whether PostgreSQL prints equal values of a column alike, or has no equality for them. */
  private static final String HAS_CANONICAL_TEXT =
      """
      SELECT FROM pg_attribute, LATERAL %s base, pg_type outer_type, pg_type y
      WHERE attrelid = ?::regclass AND attname = ? AND outer_type.oid = base.id
        AND y.oid = CASE outer_type.typcategory WHEN 'A' THEN outer_type.typelem ELSE base.id END
        AND (y.typtype = 'e' OR (y.oid = 'numeric'::regtype AND base.modifier >= 0) OR y.oid = ANY (
          '{bit,bool,bytea,cidr,date,inet,int2,int4,int8,json,macaddr,macaddr8,name,oid,text,time,timestamp,timestamptz,timetz,tsvector,uuid,varbit,varchar,xml}'::regtype[]))
      """
          .formatted(ColumnInspector.BASE_TYPE);

  private UniqueIndexTypes() {}

  /** Throws INVALID if a unique index that {@code changed} adds would admit two equal values. */
  static void requireCanonicalText(ClusterTables tables, Catalog.Table table, Catalog.Table changed)
      throws SQLException {
    String tableName = table.schema().name();
    for (TableIndexes.Index index : changed.indexes().definitions()) {
      if (!index.isUnique() || index.id() < table.indexes().nextId()) {
        continue;
      }
      for (String name : index.columns()) {
        if (changed.schema().getColumn(name).traits().isOpaque()
            && !tables
                .session()
                .hasResult(HAS_CANONICAL_TEXT, tables.qualifyName(tableName), name)) {
          throw TwofoldException.invalid(
              ErrorCode.TYPE_MISMATCH,
              "table %s: unique index %s cannot have column %s, since equal values of its type %s can differ in their text; alter it to text, or give a numeric a scale"
                  .formatted(
                      tableName,
                      index.name(),
                      name,
                      changed.schema().getColumn(name).traits().type()));
        }
      }
    }
  }
}
