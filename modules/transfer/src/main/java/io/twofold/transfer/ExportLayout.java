package io.twofold.transfer;

/** The files of an export: schemas, a data file for each table and collection, and the outcomes. */
public final class ExportLayout {
  public static final String SCHEMAS = "schemas";
  public static final String TABLES = "tables";
  public static final String COLLECTIONS = "collections";
  public static final String OUTCOMES = "outcomes";
  public static final String SCHEMA_SUFFIX = ".json";
  public static final String DATA_SUFFIX = ".jsonl";

  private ExportLayout() {}
}
