package io.twofold.api.wire;

import io.twofold.model.Catalog;
import io.twofold.model.Operation;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A document operation. The fields that its kind does not have mean nothing. */
public final class DocumentOperationView implements OperationView {
  /** In the order of the fields of {@code Operation}. */
  public enum Kind {
    GET,
    INSERT,
    PUT,
    SET,
    APPEND,
    UNSET,
    DELETE,
    CHECK,
    SCAN
  }

  static final Kind[] KINDS = Kind.values();

  private final TextView key = new TextView();
  private final TextView pathText = new TextView();
  private final TextView json = new TextView();
  private Kind kind = Kind.GET;
  private String collection = "";
  private String path = "";
  private boolean create;
  private boolean forUpdate;
  private @Nullable Boolean exists;
  private @Nullable Integer length;
  private Operation.@Nullable ArraySlice slice;
  private String from = "";
  private String to = "";
  private int limit;
  private @Nullable String cursor;

  DocumentOperationView() {}

  /** Returns a view that nothing reuses. */
  public static DocumentOperationView of(Operation.DocumentOperation operation) {
    return (DocumentOperationView) OperationReader.createView(operation);
  }

  public Kind kind() {
    return kind;
  }

  public String collection() {
    return collection;
  }

  public TextView key() {
    return key;
  }

  public String path() {
    return path;
  }

  public TextView pathText() {
    return pathText;
  }

  public TextView json() {
    return json;
  }

  public boolean create() {
    return create;
  }

  public boolean forUpdate() {
    return forUpdate;
  }

  public @Nullable Boolean exists() {
    return exists;
  }

  public @Nullable Integer length() {
    return length;
  }

  public Operation.@Nullable ArraySlice slice() {
    return slice;
  }

  @Override
  public boolean isWrite() {
    return kind != Kind.GET && kind != Kind.SCAN && kind != Kind.CHECK;
  }

  @Override
  public int getStoreId(Catalog catalog) {
    return catalog.getCollection(collection).id();
  }

  @Override
  public Operation toOperation() {
    String name = key.toString();
    return switch (kind) {
      case GET -> new Operation.DocumentGet(collection, name, path, forUpdate, slice);
      case INSERT -> new Operation.DocumentInsert(collection, name, json.toString());
      case PUT -> new Operation.DocumentPut(collection, name, json.toString());
      case SET -> new Operation.DocumentSet(collection, name, path, json.toString(), create);
      case APPEND -> new Operation.DocumentAppend(collection, name, path, json.toString(), create);
      case UNSET -> new Operation.DocumentUnset(collection, name, path);
      case DELETE -> new Operation.DocumentDelete(collection, name);
      case CHECK ->
          new Operation.DocumentCheck(
              collection, name, path, exists, json.toOptionalString(), length);
      case SCAN -> new Operation.DocumentScan(collection, name, from, to, path, limit, cursor);
    };
  }

  DocumentOperationView read(WireReader reader, Kind newKind) throws IOException {
    kind = newKind;
    collection = "";
    key.clear();
    path = "";
    pathText.clear();
    json.clear();
    create = false;
    forUpdate = false;
    exists = null;
    length = null;
    slice = null;
    from = "";
    to = "";
    limit = 0;
    cursor = null;
    for (int field; (field = reader.nextField()) != 0; ) {
      switch (field) {
        case DocumentOperationWire.COLLECTION -> collection = reader.readName();
        case DocumentOperationWire.KEY -> key.read(reader);
        case DocumentOperationWire.PATH -> path = pathText.readName(reader);
        case DocumentOperationWire.JSON -> json.read(reader);
        case DocumentOperationWire.CREATE -> create = reader.readBoolean();
        case DocumentOperationWire.FOR_UPDATE -> forUpdate = reader.readBoolean();
        case DocumentOperationWire.EXISTS -> exists = reader.readBoolean();
        case DocumentOperationWire.LENGTH -> length = reader.readInt();
        case DocumentOperationWire.SLICE -> slice = readSlice(reader);
        case DocumentOperationWire.FROM -> from = reader.readString();
        case DocumentOperationWire.TO -> to = reader.readString();
        case DocumentOperationWire.LIMIT -> limit = reader.readInt();
        case DocumentOperationWire.CURSOR -> cursor = reader.readString();
        default -> throw reader.createUnknownFieldException("the document operation");
      }
    }
    return this;
  }

  private static Operation.ArraySlice readSlice(WireReader reader) throws IOException {
    int outerLimit = reader.beginMessage();
    int start = 0;
    int count = Integer.MAX_VALUE;
    for (int field; (field = reader.nextField()) != 0; ) {
      switch (field) {
        case DocumentOperationWire.SLICE_START -> start = reader.readInt();
        case DocumentOperationWire.SLICE_COUNT -> count = reader.readInt();
        default -> throw reader.createUnknownFieldException("ArraySlice");
      }
    }
    reader.endMessage(outerLimit);
    return new Operation.ArraySlice(start, count);
  }
}
