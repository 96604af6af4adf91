package io.twofold.api.wire;

import io.twofold.model.Catalog;
import io.twofold.model.Operation;
import io.twofold.model.StoreName;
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

  private final Kind kind;
  private final NameView collection = new NameView();
  private final TextView key;
  private final NameView path = new NameView();
  private final TextView json;
  private boolean create;
  private final ExpressionFields expressions = new ExpressionFields();
  private boolean forUpdate;
  private @Nullable Boolean exists;
  private @Nullable Integer length;
  private Operation.@Nullable ArraySlice slice;
  private final TextView from;
  private final TextView to;
  private int limit;
  private @Nullable String cursor;
  private Operation.@Nullable DocumentFilter filter;
  private Operation.@Nullable DocumentIndexRange index;

  DocumentOperationView(WireReader reader, Kind kind) {
    this.kind = kind;
    key = new TextView(reader);
    json = new TextView(reader);
    from = new TextView(reader);
    to = new TextView(reader);
  }

  /** Returns a view that nothing reuses. */
  public static DocumentOperationView of(Operation.DocumentOperation operation) {
    return (DocumentOperationView) OperationReader.createView(operation);
  }

  public Kind kind() {
    return kind;
  }

  public String collection() {
    return collection.toString();
  }

  public TextView key() {
    return key;
  }

  public NameView path() {
    return path;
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
  public ExpressionFields expressions() {
    return expressions;
  }

  @Override
  public boolean hasRules() {
    return expressions.isPresent();
  }

  @Override
  public boolean isComputed() {
    return expressions.expression() != null;
  }

  @Override
  public boolean isWrite() {
    return kind != Kind.GET && kind != Kind.SCAN && kind != Kind.CHECK;
  }

  @Override
  public boolean isScan() {
    return kind == Kind.SCAN;
  }

  @Override
  public StoreName getStoreName() {
    return StoreName.ofCollection(collection.toString());
  }

  @Override
  public int getStoreId(Catalog catalog) {
    return getCollection(catalog).id();
  }

  public Catalog.DocumentCollection getCollection(Catalog catalog) {
    return collection.resolve(catalog, Catalog::getCollection);
  }

  @Override
  public Operation toOperation() {
    String expression = expressions.expression();
    String condition = expressions.condition();
    if (expression != null) {
      return new Operation.DocumentExpressionSet(
          collection(),
          key.toString(),
          path.toString(),
          expression,
          create,
          expressions.parameters(),
          condition);
    }
    return condition == null
        ? toPlainOperation()
        : new Operation.DocumentConditionalWrite(
            toPlainOperation(), expressions.parameters(), condition);
  }

  @Override
  public Operation.DocumentOperation toPlainOperation() {
    String name = key.toString();
    String pointer = path.toString();
    return switch (kind) {
      case GET -> new Operation.DocumentGet(collection(), name, pointer, forUpdate, slice);
      case INSERT -> new Operation.DocumentInsert(collection(), name, json.toString());
      case PUT -> new Operation.DocumentPut(collection(), name, json.toString());
      case SET -> new Operation.DocumentSet(collection(), name, pointer, json.toString(), create);
      case APPEND ->
          new Operation.DocumentAppend(collection(), name, pointer, json.toString(), create);
      case UNSET -> new Operation.DocumentUnset(collection(), name, pointer);
      case DELETE -> new Operation.DocumentDelete(collection(), name);
      case CHECK ->
          new Operation.DocumentCheck(
              collection(), name, pointer, exists, json.toOptionalString(), length);
      case SCAN ->
          new Operation.DocumentScan(
              collection(),
              name,
              from.toString(),
              to.toString(),
              pointer,
              limit,
              cursor,
              filter,
              index);
    };
  }

  /** Returns a bit for the number of each field that was present. */
  int read(WireReader reader) throws IOException {
    boolean hasCollection = false;
    boolean hasPath = false;
    key.clear();
    json.clear();
    create = false;
    expressions.clear();
    forUpdate = false;
    exists = null;
    length = null;
    slice = null;
    from.clear();
    to.clear();
    limit = 0;
    cursor = null;
    filter = null;
    index = null;
    int fieldMask = 0;
    for (int field; (field = reader.nextField()) != 0; ) {
      fieldMask |= 1 << field;
      switch (field) {
        case DocumentOperationWire.COLLECTION -> {
          collection.read(reader);
          hasCollection = true;
        }
        case DocumentOperationWire.KEY -> key.readPlaceholder();
        case DocumentOperationWire.PATH -> {
          path.read(reader);
          hasPath = true;
        }
        case DocumentOperationWire.JSON -> json.readPlaceholder();
        case DocumentOperationWire.CREATE -> create = reader.readBoolean();
        case DocumentOperationWire.FOR_UPDATE -> forUpdate = reader.readBoolean();
        case DocumentOperationWire.EXISTS -> exists = reader.readBoolean();
        case DocumentOperationWire.LENGTH -> length = reader.readInt();
        case DocumentOperationWire.SLICE -> slice = readSlice(reader);
        case DocumentOperationWire.FROM -> from.read();
        case DocumentOperationWire.TO -> to.read();
        case DocumentOperationWire.LIMIT -> limit = reader.readInt();
        case DocumentOperationWire.CURSOR -> cursor = reader.readToken();
        case DocumentOperationWire.FILTER -> filter = readFilter(reader);
        case DocumentOperationWire.INDEX -> index = DocumentIndexRangeWire.readRange(reader);
        default -> expressions.readField(reader, field, "the document operation");
      }
    }
    if (isComputed() && kind != Kind.SET) {
      throw WireReader.malformed("only document.set takes expression");
    }
    if (isComputed() && json.isPresent()) {
      throw WireReader.malformed("document.set takes either value or expression, not both");
    }
    collection.clearUnless(hasCollection);
    path.clearUnless(hasPath);
    return fieldMask;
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

  private static Operation.DocumentFilter readFilter(WireReader reader) throws IOException {
    int outerLimit = reader.beginMessage();
    TextView path = new TextView(reader);
    TextView json = new TextView(reader);
    path.clear();
    json.clear();
    Boolean exists = null;
    Integer length = null;
    for (int field; (field = reader.nextField()) != 0; ) {
      switch (field) {
        case DocumentOperationWire.PATH -> path.read();
        case DocumentOperationWire.JSON -> json.read();
        case DocumentOperationWire.EXISTS -> exists = reader.readBoolean();
        case DocumentOperationWire.LENGTH -> length = reader.readInt();
        default -> throw reader.createUnknownFieldException("DocumentFilter");
      }
    }
    reader.endMessage(outerLimit);
    return new Operation.DocumentFilter(path.toString(), exists, json.toOptionalString(), length);
  }
}
