package io.twofold.cli.transfer;

/** The files of an export: schemas, a data file for each table and collection, and the outcomes. */
final class ExportLayout {
  static final String SCHEMAS = "schemas";
  static final String TABLES = "tables";
  static final String COLLECTIONS = "collections";
  static final String OUTCOMES = "outcomes";
  static final String SCHEMA_SUFFIX = ".json";
  static final String DATA_SUFFIX = ".jsonl";

  private ExportLayout() {}
}
