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
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The document operations, whose messages number their fields alike. */
final class DocumentOperationWire {
  private static final int COLLECTION = 1;
  private static final int KEY = 2;
  private static final int PATH = 3;
  private static final int JSON = 4;
  private static final int CREATE = 5;
  private static final int FOR_UPDATE = 6;
  private static final int EXISTS = 7;
  private static final int LENGTH = 8;
  private static final int SLICE = 9;
  private static final int FROM = 10;
  private static final int TO = 11;
  private static final int LIMIT = 12;
  private static final int CURSOR = 13;
  private static final int SLICE_START = 1;
  private static final int SLICE_COUNT = 2;

  private DocumentOperationWire() {}

  /** Writes the fields of an {@code Operation}. */
  static void write(WireWriter writer, Operation.DocumentOperation operation) {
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
    } else if (operation instanceof Operation.DocumentInsert insert) {
      start = begin(writer, DOCUMENT_INSERT_FIELD_NUMBER, insert, null, insert.json());
    } else if (operation instanceof Operation.DocumentPut put) {
      start = begin(writer, DOCUMENT_PUT_FIELD_NUMBER, put, null, put.json());
    } else if (operation instanceof Operation.DocumentUnset unset) {
      start = begin(writer, DOCUMENT_UNSET_FIELD_NUMBER, unset, unset.path(), null);
    } else if (operation instanceof Operation.DocumentDelete delete) {
      start = begin(writer, DOCUMENT_DELETE_FIELD_NUMBER, delete, null, null);
    } else {
      Operation.DocumentCheck check = (Operation.DocumentCheck) operation;
      start = begin(writer, DOCUMENT_CHECK_FIELD_NUMBER, check, check.path(), check.json());
      writer.writeOptionalBoolean(EXISTS, check.exists());
      if (check.length() != null) {
        writer.writeVarint(LENGTH, check.length());
      }
    }
    writer.endMessage(start);
  }

  private static int begin(
      WireWriter writer,
      int kind,
      Operation.DocumentOperation operation,
      @Nullable String path,
      @Nullable String json) {
    int start = writer.beginMessage(kind);
    writer.writeString(COLLECTION, operation.collection());
    writer.writeString(KEY, operation.key());
    writer.writeString(PATH, path);
    writer.writeString(JSON, json);
    return start;
  }

  /** Reads the message in the field {@code kind} of an {@code Operation}. */
  static Operation read(WireReader reader, int kind) throws IOException {
    String collection = "";
    String key = "";
    String path = "";
    String optionalJson = null;
    boolean create = false;
    boolean forUpdate = false;
    Boolean exists = null;
    Integer length = null;
    Operation.ArraySlice slice = null;
    String from = "";
    String to = "";
    int limit = 0;
    String cursor = null;
    for (int field; (field = reader.nextField()) != 0; ) {
      switch (field) {
        case COLLECTION -> collection = reader.readName();
        case KEY -> key = reader.readString();
        case PATH -> path = reader.readName();
        case JSON -> optionalJson = reader.readString();
        case CREATE -> create = reader.readBoolean();
        case FOR_UPDATE -> forUpdate = reader.readBoolean();
        case EXISTS -> exists = reader.readBoolean();
        case LENGTH -> length = reader.readInt();
        case SLICE -> slice = readSlice(reader);
        case FROM -> from = reader.readString();
        case TO -> to = reader.readString();
        case LIMIT -> limit = reader.readInt();
        case CURSOR -> cursor = reader.readString();
        default -> throw reader.createUnknownFieldException("the document operation");
      }
    }
    String json = optionalJson == null ? "" : optionalJson;
    return switch (kind) {
      case DOCUMENT_GET_FIELD_NUMBER ->
          new Operation.DocumentGet(collection, key, path, forUpdate, slice);
      case DOCUMENT_SCAN_FIELD_NUMBER ->
          new Operation.DocumentScan(collection, key, from, to, path, limit, cursor);
      case DOCUMENT_INSERT_FIELD_NUMBER -> new Operation.DocumentInsert(collection, key, json);
      case DOCUMENT_PUT_FIELD_NUMBER -> new Operation.DocumentPut(collection, key, json);
      case DOCUMENT_SET_FIELD_NUMBER ->
          new Operation.DocumentSet(collection, key, path, json, create);
      case DOCUMENT_APPEND_FIELD_NUMBER ->
          new Operation.DocumentAppend(collection, key, path, json, create);
      case DOCUMENT_UNSET_FIELD_NUMBER -> new Operation.DocumentUnset(collection, key, path);
      case DOCUMENT_DELETE_FIELD_NUMBER -> new Operation.DocumentDelete(collection, key);
      case DOCUMENT_CHECK_FIELD_NUMBER ->
          new Operation.DocumentCheck(collection, key, path, exists, optionalJson, length);
      default -> throw reader.createUnknownFieldException("Operation");
    };
  }

  private static Operation.ArraySlice readSlice(WireReader reader) throws IOException {
    int outerLimit = reader.beginMessage();
    int start = 0;
    int count = Integer.MAX_VALUE;
    for (int field; (field = reader.nextField()) != 0; ) {
      switch (field) {
        case SLICE_START -> start = reader.readInt();
        case SLICE_COUNT -> count = reader.readInt();
        default -> throw reader.createUnknownFieldException("ArraySlice");
      }
    }
    reader.endMessage(outerLimit);
    return new Operation.ArraySlice(start, count);
  }
}
