package io.twofold.document.participant;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twofold.document.json.Edit;
import io.twofold.document.json.JsonPointers;
import io.twofold.document.json.ParsedJson;
import io.twofold.document.participant.DocumentCommand.Precondition;
import io.twofold.document.store.DocumentKeys;
import io.twofold.document.store.RangeLister;
import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.Operation;
import io.twofold.model.Result;
import io.twofold.model.Role;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import io.twofold.model.TwofoldException;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.InternalLimit;
import io.twofold.transaction.BoundOperation;
import io.twofold.transaction.OperationBinder;
import java.util.List;

/** Validates document operations and translates them to {@link DocumentCommand}s. */
public final class DocumentBinder implements OperationBinder<Operation.DocumentOperation> {
  /** With one document of the largest size on top, a page still fits a reply. */
  public static final InternalLimit MAX_PAGE_BYTES =
      new InternalLimit("document_scan_page_bytes", 15 << 20, 64);

  /** Starts every meaning, so that none equals the meaning of a row operation. */
  private static final int MEANING_TAG = 0xD0;

  private static final ParsedJson NO_VALUE = new ParsedJson(new byte[0], new byte[0]);

  private final ShardCounts shardCounts;

  private final boolean allowsScans;
  private final int maxPageBytes;

  public DocumentBinder(ShardCounts shardCounts) {
    this(shardCounts, true, MAX_PAGE_BYTES.defaultValue());
  }

  /** Creates a binder that refuses scans unless {@code allowsScans}; see {@link RangeLister}. */
  public DocumentBinder(ShardCounts shardCounts, boolean allowsScans, int maxPageBytes) {
    this.maxPageBytes = maxPageBytes;
    this.allowsScans = allowsScans;
    this.shardCounts = shardCounts;
  }

  /** Returns the shard of a document, or throws an INVALID {@link TwofoldException}. */
  public ShardId locate(String collection, String key, Catalog catalog) {
    return DocumentKeys.locate(encodeKey(collection, key, catalog), shardCounts);
  }

  /** The meaning is the command with the canonical form in place of the value's text. */
  @Override
  public BoundOperation bind(Operation.DocumentOperation operation, Catalog catalog) {
    if (operation instanceof Operation.DocumentScan scan) {
      if (!allowsScans) {
        throw TwofoldException.invalid(
            ErrorCode.MALFORMED,
            "with an external document store, document.scan runs only on a snapshot");
      }
      return ScanBinder.bind(scan, catalog, shardCounts.listShards(Role.DOCUMENT), maxPageBytes);
    }
    ByteKey key = encodeKey(operation.collection(), operation.key(), catalog);
    ParsedJson value = validateAndParseValue(operation);
    DocumentCommand command = toCommand(operation, key, value.text());

    ByteWriter writer =
        new ByteWriter(Math.max(value.text().length, value.canonicalForm().length) + 64);
    command.encode(writer);
    byte[] commandBytes = writer.toByteArray();
    writer.truncate(0);
    toCommand(operation, key, value.canonicalForm()).encode(writer.writeByte(MEANING_TAG));
    return new BoundOperation(
        List.of(DocumentKeys.locate(key, shardCounts)),
        command instanceof DocumentCommand.Write,
        commandBytes,
        writer.toByteArray());
  }

  @Override
  public Result decodeResult(
      Operation.DocumentOperation operation, Catalog catalog, List<byte[]> shardResults) {
    if (operation instanceof Operation.DocumentScan scan) {
      return ScanBinder.mergePages(scan, shardResults);
    }
    byte[] text = shardResults.getFirst();
    return text.length == 0 ? Result.NONE : new Result.Document(new String(text, UTF_8));
  }

  private static ByteKey encodeKey(String collection, String name, Catalog catalog) {
    int collectionId = catalog.getCollection(collection).id();
    if (name.isEmpty()) {
      throw TwofoldException.invalid(ErrorCode.MALFORMED, "document key is empty");
    }
    return encodeBound(collectionId, name, "document key");
  }

  static ByteKey encodeBound(int collectionId, String name, String fieldName) {
    // A character takes at most three bytes, so only a long key is worth measuring.
    if (name.length() > Limits.MAX_KEY_BYTES / 3
        && name.getBytes(UTF_8).length > Limits.MAX_KEY_BYTES) {
      throw TwofoldException.invalid(
          ErrorCode.TOO_LARGE, fieldName + " has more than " + Limits.MAX_KEY_BYTES + " bytes");
    }
    return DocumentKeys.encode(collectionId, Limits.requireWellFormed(name, fieldName));
  }

  /** A path fixes the depth of its value, so the nesting limit needs no stored document. */
  private static ParsedJson validateAndParseValue(Operation.DocumentOperation operation) {
    return switch (operation) {
      case Operation.DocumentInsert insert -> ParsedJson.parse(insert.json(), 0);
      case Operation.DocumentPut put -> ParsedJson.parse(put.json(), 0);
      case Operation.DocumentSet set ->
          ParsedJson.parse(set.json(), JsonPointers.validate(set.path()));
      case Operation.DocumentAppend append -> {
        int arrayDepth = JsonPointers.validate(append.path()) + 1;
        yield ParsedJson.parse(append.json(), arrayDepth);
      }
      case Operation.DocumentCheck check -> validateCheck(check);
      case Operation.DocumentGet get -> {
        JsonPointers.validate(get.path());
        if (get.slice() != null && get.slice().count() < 0) {
          throw TwofoldException.invalid(
              ErrorCode.MALFORMED,
              "the slice's count is " + get.slice().count() + ", expected at least 0");
        }
        yield NO_VALUE;
      }
      case Operation.DocumentUnset unset -> {
        if (JsonPointers.validate(unset.path()) == 0) {
          throw TwofoldException.invalid(
              ErrorCode.MALFORMED, "document.unset needs a path; document.delete removes it all");
        }
        yield NO_VALUE;
      }
      case Operation.DocumentDelete _, Operation.DocumentScan _ -> NO_VALUE;
    };
  }

  private static ParsedJson validateCheck(Operation.DocumentCheck check) {
    JsonPointers.validate(check.path());
    if (check.exists() == null && check.json() == null && check.length() == null) {
      throw TwofoldException.invalid(
          ErrorCode.MALFORMED, "document.check needs at least one of exists, value and length");
    }
    if (check.length() != null && check.length() < 0) {
      throw TwofoldException.invalid(
          ErrorCode.MALFORMED, "length is " + check.length() + ", expected at least 0");
    }
    return check.json() == null ? NO_VALUE : ParsedJson.parse(check.json(), 0);
  }

  private static DocumentCommand toCommand(
      Operation.DocumentOperation operation, ByteKey key, byte[] value) {
    return switch (operation) {
      case Operation.DocumentGet get ->
          new DocumentCommand.Get(key, get.path(), get.forUpdate(), get.slice());
      case Operation.DocumentCheck check ->
          new DocumentCommand.Check(
              key, check.path(), check.exists(), value.length == 0 ? null : value, check.length());
      case Operation.DocumentInsert _ ->
          new DocumentCommand.Write(key, Precondition.ABSENT, new Edit.Replace(value));
      case Operation.DocumentPut _ ->
          new DocumentCommand.Write(key, Precondition.NONE, new Edit.Replace(value));
      case Operation.DocumentSet set ->
          new DocumentCommand.Write(
              key, toPrecondition(set.create()), new Edit.Assign(set.path(), value));
      case Operation.DocumentAppend append ->
          new DocumentCommand.Write(
              key, toPrecondition(append.create()), new Edit.Append(append.path(), value));
      case Operation.DocumentUnset unset ->
          new DocumentCommand.Write(key, Precondition.NONE, new Edit.Unset(unset.path()));
      case Operation.DocumentDelete _ ->
          new DocumentCommand.Write(key, Precondition.NONE, new Edit.Delete());
      case Operation.DocumentScan _ -> throw new IllegalArgumentException("a scan has no key");
    };
  }

  private static Precondition toPrecondition(boolean create) {
    return create ? Precondition.NONE : Precondition.PRESENT;
  }
}
