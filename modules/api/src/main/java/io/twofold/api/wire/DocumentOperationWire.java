package io.twofold.api.wire;

import static io.twofold.api.v1.Proto.Operation.DOCUMENT_APPEND_FIELD_NUMBER;
import static io.twofold.api.v1.Proto.Operation.DOCUMENT_CHECK_FIELD_NUMBER;
import static io.twofold.api.v1.Proto.Operation.DOCUMENT_DELETE_FIELD_NUMBER;
import static io.twofold.api.v1.Proto.Operation.DOCUMENT_GET_FIELD_NUMBER;
import static io.twofold.api.v1.Proto.Operation.DOCUMENT_INSERT_FIELD_NUMBER;
import static io.twofold.api.v1.Proto.Operation.DOCUMENT_PUT_FIELD_NUMBER;
import static io.twofold.api.v1.Proto.Operation.DOCUMENT_SCAN_FIELD_NUMBER;
import static io.twofold.api.v1.Proto.Operation.DOCUMENT_SET_FIELD_NUMBER;
import static io.twofold.api.v1.Proto.Operation.DOCUMENT_UNSET_FIELD_NUMBER;

import io.twofold.model.Operation;
import org.jspecify.annotations.Nullable;

/** The document operations, whose messages number their fields alike. */
final class DocumentOperationWire {
  static final int COLLECTION = 1;
  static final int KEY = 2;
  static final int PATH = 3;
  static final int JSON = 4;
  static final int CREATE = 5;
  static final int FOR_UPDATE = 6;
  static final int EXISTS = 7;
  static final int LENGTH = 8;
  static final int SLICE = 9;
  static final int FROM = 10;
  static final int TO = 11;
  static final int LIMIT = 12;
  static final int CURSOR = 13;
  static final int FILTER = 20;
  static final int INDEX = 21;
  static final int SLICE_START = 1;
  static final int SLICE_COUNT = 2;

  private DocumentOperationWire() {}

  /** Writes the fields of an {@code Operation}. */
  static void write(WireWriter writer, Operation.DocumentOperation operation) {
    writer.endMessage(writeFields(writer, operation));
  }

  /** Returns the start of the unfinished message. */
  private static int writeFields(WireWriter writer, Operation.DocumentOperation operation) {
    int start;
    if (operation instanceof Operation.DocumentAppend append) {
      start = begin(writer, DOCUMENT_APPEND_FIELD_NUMBER, append, append.path(), append.json());
      writer.writeFlag(CREATE, append.create());
    } else if (operation instanceof Operation.DocumentSet set) {
      start = begin(writer, DOCUMENT_SET_FIELD_NUMBER, set, set.path(), set.json());
      writer.writeFlag(CREATE, set.create());
    } else if (operation instanceof Operation.DocumentGet get) {
      start = begin(writer, DOCUMENT_GET_FIELD_NUMBER, get, get.path(), null);
      writer.writeFlag(FOR_UPDATE, get.forUpdate());
      Operation.ArraySlice slice = get.slice();
      if (slice != null) {
        int sliceStart = writer.beginMessage(SLICE);
        writer.writeUnlessZero(SLICE_START, slice.start());
        writer.writeVarint(SLICE_COUNT, slice.count());
        writer.endMessage(sliceStart);
      }
    } else if (operation instanceof Operation.DocumentScan scan) {
      start = begin(writer, DOCUMENT_SCAN_FIELD_NUMBER, scan, scan.path(), null);
      writer.writeString(FROM, scan.from());
      writer.writeString(TO, scan.to());
      writer.writeUnlessZero(LIMIT, scan.limit());
      writer.writeString(CURSOR, scan.cursor());
      Operation.DocumentFilter filter = scan.filter();
      if (filter != null) {
        int filterStart = writer.beginMessage(FILTER);
        writer.writeString(PATH, filter.path());
        writer.writeString(JSON, filter.json());
        writeConditions(writer, filter.exists(), filter.length());
        writer.endMessage(filterStart);
      }
      if (scan.index() != null) {
        DocumentIndexRangeWire.writeRange(writer, INDEX, scan.index());
      }
    } else if (operation instanceof Operation.DocumentInsert insert) {
      start = begin(writer, DOCUMENT_INSERT_FIELD_NUMBER, insert, null, insert.json());
    } else if (operation instanceof Operation.DocumentPut put) {
      start = begin(writer, DOCUMENT_PUT_FIELD_NUMBER, put, null, put.json());
    } else if (operation instanceof Operation.DocumentUnset unset) {
      start = begin(writer, DOCUMENT_UNSET_FIELD_NUMBER, unset, unset.path(), null);
    } else if (operation instanceof Operation.DocumentDelete delete) {
      start = begin(writer, DOCUMENT_DELETE_FIELD_NUMBER, delete, null, null);
    } else if (operation instanceof Operation.DocumentExpressionSet set) {
      start = begin(writer, DOCUMENT_SET_FIELD_NUMBER, set, set.path(), null);
      writer.writeFlag(CREATE, set.create());
      ExpressionFields.writeCondition(writer, set.condition(), set.parameters());
      writer.writeString(ExpressionFields.EXPRESSION, set.expression());
    } else if (operation instanceof Operation.DocumentConditionalWrite conditional) {
      start = writeFields(writer, conditional.write());
      ExpressionFields.writeCondition(writer, conditional.condition(), conditional.parameters());
    } else {
      Operation.DocumentCheck check = (Operation.DocumentCheck) operation;
      start = begin(writer, DOCUMENT_CHECK_FIELD_NUMBER, check, check.path(), check.json());
      writeConditions(writer, check.exists(), check.length());
    }
    return start;
  }

  private static void writeConditions(
      WireWriter writer, @Nullable Boolean exists, @Nullable Integer length) {
    writer.writeOptionalBoolean(EXISTS, exists);
    if (length != null) {
      writer.writeVarint(LENGTH, length);
    }
  }

  private static int begin(
      WireWriter writer,
      int kind,
      Operation.DocumentOperation operation,
      @Nullable String path,
      @Nullable String json) {
    int start = writer.beginMessage(kind);
    writer.writeString(COLLECTION, operation.collection());
    writer.writeTextArgument(KEY, operation.key());
    writer.writeString(PATH, path);
    writer.writeTextArgument(JSON, json);
    return start;
  }
}
