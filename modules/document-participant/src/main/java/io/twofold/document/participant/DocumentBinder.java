package io.twofold.document.participant;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twofold.api.wire.DocumentOperationView;
import io.twofold.api.wire.DocumentOperationView.Kind;
import io.twofold.api.wire.TextView;
import io.twofold.document.json.Edit;
import io.twofold.document.json.JsonPointers;
import io.twofold.document.json.JsonScanner;
import io.twofold.document.json.JsonValidator;
import io.twofold.document.json.ValueMapping;
import io.twofold.document.json.WriteTimes;
import io.twofold.document.participant.DocumentCommand.Precondition;
import io.twofold.document.store.DocumentKeys;
import io.twofold.document.store.RangeLister;
import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.KeyType;
import io.twofold.model.Limits;
import io.twofold.model.Operation;
import io.twofold.model.Result;
import io.twofold.model.Role;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.InternalLimit;
import io.twofold.transaction.BoundOperation;
import io.twofold.transaction.InternalArgument;
import io.twofold.transaction.OperationBinder;
import io.twofold.transaction.expression.BoundExpression;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Validates document operations and translates them to {@link DocumentCommand}s. */
public final class DocumentBinder implements OperationBinder<DocumentOperationView> {
  /** With one document of the largest size on top, a page still fits a reply. */
  public static final InternalLimit MAX_PAGE_BYTES =
      new InternalLimit("document_scan_page_bytes", 15 << 20, 64);

  /** Starts every meaning, so that none equals the meaning of a row operation. */
  private static final int FINGERPRINT_INPUT_TAG = 0xD0;

  private final ShardMap foundingMap;

  private final boolean allowsScans;
  private final int maxPageBytes;
  private final ValueMapping mapping;

  public DocumentBinder(ShardCounts foundingCounts) {
    this(foundingCounts, true, MAX_PAGE_BYTES.defaultValue(), ValueMapping.VERBATIM);
  }

  /** Creates a binder that refuses scans unless {@code allowsScans}; see {@link RangeLister}. */
  public DocumentBinder(
      ShardCounts foundingCounts, boolean allowsScans, int maxPageBytes, ValueMapping mapping) {
    this.mapping = mapping;
    this.maxPageBytes = maxPageBytes;
    this.allowsScans = allowsScans;
    this.foundingMap = ShardMap.createFounding(foundingCounts);
  }

  /** Returns the shard of a document, or throws an INVALID {@link TwofoldException}. */
  public ShardId locate(String collection, String key, Catalog catalog) {
    return bind(new Operation.DocumentDelete(collection, key), catalog).shards().getFirst();
  }

  /** Binds an operation by itself, or throws an INVALID {@link TwofoldException}. */
  public BoundOperation bind(Operation.DocumentOperation operation, Catalog catalog) {
    BoundOperation bound = new BoundOperation();
    bind(DocumentOperationView.of(operation), catalog, bound);
    return bound;
  }

  /** The meaning is the command with the canonical form in place of the value's text. */
  @Override
  public void bind(DocumentOperationView operation, Catalog catalog, BoundOperation bound) {
    if (operation.kind() == Kind.SCAN) {
      Operation.DocumentScan scan = (Operation.DocumentScan) operation.toOperation();
      if (!allowsScans && scan.index() == null) {
        throw createError(
            "with an external document store, document.scan runs only on a snapshot or with an index");
      }
      catalog.getShardMap(foundingMap).listShards(Role.DOCUMENT).forEach(bound::addShard);
      ScanBinder.bind(scan, catalog, maxPageBytes, mapping, bound);
      return;
    }
    ByteWriter key = bindKey(operation, catalog, bound);
    switch (operation.kind()) {
      case GET -> bindGet(operation, key, bound);
      case CHECK -> bindCheck(operation, key, bound);
      default -> {
        UniqueProbes.requestIfAffected(operation, operation.getCollection(catalog), bound);
        if (operation.hasRules()) {
          bindRuleWrite(operation, key, catalog.hasFeed(), bound);
        } else {
          bindWrite(operation, key, WriteTimes.NONE, false, bound);
        }
      }
    }
  }

  @Override
  public void bind(
      DocumentOperationView operation,
      InternalArgument argument,
      Catalog catalog,
      BoundOperation bound) {
    ByteWriter key = bindKey(operation, catalog, bound);
    switch (argument) {
      case InternalArgument.WriteTime(long timeMs, boolean hasLongId) -> {
        UniqueProbes.requestIfAffected(operation, operation.getCollection(catalog), bound);
        bindWrite(operation, key, timeMs, hasLongId, bound);
      }
      case InternalArgument.ExportedRow _, InternalArgument.ForbiddenParents _ ->
          throw new IllegalArgumentException("a document operation does not take " + argument);
      case InternalArgument.ExpectedVersion(long version) -> {
        ByteWriter command = bound.commandWriter().writeByte(DocumentCommand.CHECK_VERSION);
        bound.fingerprintInputWriter().writeRaw(command.writeBytes(key).writeLong(version));
      }
    }
  }

  private ByteWriter bindKey(
      DocumentOperationView operation, Catalog catalog, BoundOperation bound) {
    Catalog.DocumentCollection collection = operation.getCollection(catalog);
    TextView name = operation.key();
    if (name.length() == 0) {
      throw createError("document key is empty");
    }
    requireKeyLength(name.length(), "document key");
    if (collection.keyType() != KeyType.STRING) {
      collection.keyType().requireValidKey(collection.name(), name.toString());
    }
    ByteWriter key = bound.takeScratch();
    DocumentKeys.encode(collection.id(), name.array(), name.offset(), name.length(), key);
    bound.addShard(DocumentKeys.locate(key, catalog.getShardMap(foundingMap)));
    bound.fingerprintInputWriter().writeByte(FINGERPRINT_INPUT_TAG);
    return key;
  }

  @Override
  public Result decodeResult(
      DocumentOperationView operation, Catalog catalog, List<byte[]> shardResults) {
    if (operation.kind() == Kind.SCAN) {
      return ScanBinder.mergePages((Operation.DocumentScan) operation.toOperation(), shardResults);
    }
    byte[] text = shardResults.getFirst();
    return text.length == 0 ? Result.NONE : new Result.Document(new String(text, UTF_8));
  }

  static void requireKeyLength(int byteCount, String fieldName) {
    if (byteCount > Limits.MAX_KEY_BYTES) {
      throw TwofoldException.invalid(
          ErrorCode.TOO_LARGE, fieldName + " has more than " + Limits.MAX_KEY_BYTES + " bytes");
    }
  }

  static TwofoldException createError(String problem) {
    return TwofoldException.invalid(ErrorCode.MALFORMED, problem);
  }

  private static void bindGet(DocumentOperationView get, ByteWriter key, BoundOperation bound) {
    validatePath(get);
    Operation.ArraySlice slice = get.slice();
    if (slice != null && slice.count() < 0) {
      throw createError("the slice's count is " + slice.count() + ", expected at least 0");
    }
    ByteWriter command = bound.commandWriter();
    command
        .writeByte(slice == null ? DocumentCommand.GET : DocumentCommand.GET_SLICE)
        .writeBytes(key);
    command.writeBytes(get.path().utf8()).writeBoolean(get.forUpdate());
    if (slice != null) {
      command.writeSignedVarint(slice.start()).writeVarint(slice.count());
    }
    bound.fingerprintInputWriter().writeRaw(command);
  }

  private static void bindCheck(DocumentOperationView check, ByteWriter key, BoundOperation bound) {
    validatePath(check);
    Integer length = check.length();
    ValueCondition.validate("document.check", check.exists(), check.json().isPresent(), length);
    ByteWriter command = bound.commandWriter().writeByte(DocumentCommand.CHECK).writeBytes(key);
    command
        .writeBytes(check.path().utf8())
        .writeOptional(check.exists(), (flag, output) -> output.writeBoolean(flag))
        .writeBoolean(check.json().isPresent());
    bound.fingerprintInputWriter().writeRaw(command);
    if (check.json().isPresent()) {
      bindValue(check.json(), 0, bound);
    }
    for (ByteWriter writer : List.of(command, bound.fingerprintInputWriter())) {
      writer.writeOptional(length, (count, output) -> output.writeVarint(count));
    }
  }

  /** Encodes a {@link RuleWrite}. Its names for the feed are no part of the meaning. */
  private static void bindRuleWrite(
      DocumentOperationView write, ByteWriter key, boolean hasFeed, BoundOperation bound) {
    ByteWriter command =
        bound.commandWriter().writeByte(DocumentCommand.RULE_WRITE).writeBytes(key);
    Map<String, Value> parameters = write.expressions().parameters();
    if (!bound.isComparedOnly()) {
      for (String source : write.expressions().listSources()) {
        BoundExpression.validateSource(source, parameters, _ -> false);
      }
    }
    encodeExpression(write.expressions().condition(), parameters, command);
    encodeExpression(write.expressions().expression(), parameters, command);
    if (!write.isComputed()) {
      bindWrite(write, key, WriteTimes.NONE, false, bound);
      return;
    }
    validatePath(write);
    command.writeEnum(getPrecondition(write)).writeBytes(write.path().utf8());
    bound.fingerprintInputWriter().writeRaw(command);
    command.writeBoolean(hasFeed);
    if (hasFeed) {
      command.writeString(write.collection()).writeString(write.key().toString());
    }
  }

  private static void encodeExpression(
      @Nullable String source, Map<String, Value> parameters, ByteWriter command) {
    command.writeOptional(
        source,
        (text, output) ->
            BoundExpression.encodeSource(
                text, parameters, DocumentBinder::resolveVariable, output));
  }

  private static BoundExpression.Binding resolveVariable(String name) {
    if (!name.equals(DocumentScope.VARIABLE_NAME)) {
      throw createError("variable " + name + " is neither document nor in parameters");
    }
    return new BoundExpression.Slot(0);
  }

  /** A path fixes the depth of its value, so the nesting limit needs no stored document. */
  private static void bindWrite(
      DocumentOperationView write,
      ByteWriter key,
      long writeTimeMs,
      boolean hasLongId,
      BoundOperation bound) {
    Kind kind = write.kind();
    ByteWriter command = bound.commandWriter().writeByte(DocumentCommand.WRITE).writeBytes(key);
    command.writeEnum(getPrecondition(write));
    int depth = 0;
    if (kind == Kind.SET || kind == Kind.APPEND || kind == Kind.UNSET) {
      depth = validatePath(write);
      if (kind == Kind.UNSET && depth == 0) {
        throw createError("document.unset needs a path; document.delete removes it all");
      }
      command.writeEnum(
          kind == Kind.SET
              ? Edit.Type.ASSIGN
              : kind == Kind.APPEND ? Edit.Type.APPEND : Edit.Type.UNSET);
      command.writeBytes(write.path().utf8());
    } else {
      command.writeEnum(kind == Kind.DELETE ? Edit.Type.DELETE : Edit.Type.REPLACE);
    }
    bound.fingerprintInputWriter().writeRaw(command);
    if ((writeTimeMs != WriteTimes.NONE || hasLongId)
        && (kind == Kind.PUT || kind == Kind.INSERT)) {
      // Replaces the edit's type. The time is no part of the meaning.
      command.truncate(command.size() - 1);
      command.writeEnum(hasLongId ? Edit.Type.LONG_ID_IMPORT : Edit.Type.IMPORT);
      WriteTimes.encode(writeTimeMs, command);
    }
    if (kind != Kind.UNSET && kind != Kind.DELETE) {
      bindValue(write.json(), kind == Kind.APPEND ? depth + 1 : depth, bound);
    }
  }

  private static Precondition getPrecondition(DocumentOperationView write) {
    return switch (write.kind()) {
      case INSERT -> Precondition.ABSENT;
      case SET, APPEND -> write.create() ? Precondition.NONE : Precondition.PRESENT;
      default -> Precondition.NONE;
    };
  }

  /** Returns the number of tokens in the operation's path. */
  private static int validatePath(DocumentOperationView operation) {
    return operation.path().resolve(operation.kind(), (_, path) -> JsonPointers.validate(path));
  }

  /** Appends a value's compact text to the command, and its canonical form to the meaning. */
  private static void bindValue(TextView json, int parentDepth, BoundOperation bound) {
    ByteWriter canonicalForm = bound.takeScratch();
    int compactLength =
        JsonValidator.validate(
            json.array(), json.offset(), json.length(), parentDepth, canonicalForm);
    bound.fingerprintInputWriter().writeBytes(canonicalForm);
    ByteWriter command = bound.commandWriter().writeVarint(compactLength);
    JsonScanner.writeCompact(json.array(), json.offset(), json.length(), compactLength, command);
  }
}
