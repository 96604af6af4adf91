package io.twofold.simulator.scripted;

import io.twofold.model.Role;
import io.twofold.model.SchemaChange;

/** A store, and for documents the placement of its participant. */
enum StoreKind {
  ROWS(Role.ROW, "store"),
  DOCUMENTS(Role.DOCUMENT, "store"),
  DOCUMENTS_AT_COORDINATOR(Role.DOCUMENT, "coordinator");

  static final String TABLE = "counters";
  static final String COLLECTION = "lists";

  final Role role;
  final String placement;

  StoreKind(Role role, String placement) {
    this.role = role;
    this.placement = placement;
  }

  /** Returns the kind of the other store. */
  StoreKind getOther() {
    return this == ROWS ? DOCUMENTS : ROWS;
  }

  SchemaChange getCreation() {
    return this == ROWS
        ? new SchemaChange.CreateTable(Tally.SCHEMA)
        : new SchemaChange.CreateCollection(COLLECTION);
  }

  SchemaChange getDrop() {
    return this == ROWS
        ? new SchemaChange.DropTable(TABLE)
        : new SchemaChange.DropCollection(COLLECTION);
  }
}
