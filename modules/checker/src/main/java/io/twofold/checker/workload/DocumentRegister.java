package io.twofold.checker.workload;

import io.twofold.checker.Access;
import io.twofold.model.Operation;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.Value;
import java.util.List;
import java.util.Map;

/** A register in the document store. */
record DocumentRegister(Payloads payloads, int index) implements Register {
  static final String COLLECTION = "checker_registers";
  static final String PATH = "/value";

  /** Holds {@link #getGroup}. */
  static final String GROUP_PATH = "/group";

  static final SchemaChange.AddCollectionIndex GROUP_INDEX =
      new SchemaChange.AddCollectionIndex(COLLECTION, "by_group", List.of(GROUP_PATH));

  /** Each write moves a register's entry. */
  static final SchemaChange.AddCollectionIndex VALUE_INDEX =
      new SchemaChange.AddCollectionIndex(COLLECTION, "by_value", List.of(GROUP_PATH, PATH));

  int getGroup() {
    return index % 2;
  }

  @Override
  public String key() {
    return "document-" + index;
  }

  @Override
  public Operation createGet(boolean forUpdate) {
    return new Operation.DocumentGet(COLLECTION, key(), "", forUpdate);
  }

  @Override
  public long decodeValue(Result result) {
    return result instanceof Result.None
        ? Access.ABSENT
        : payloads.decode(Payloads.parseDocument(result).at(PATH).textValue());
  }

  @Override
  public Operation createCheck(long expectedValue) {
    return expectedValue == Access.ABSENT
        ? new Operation.DocumentCheck(COLLECTION, key(), "", false, null, null)
        : new Operation.DocumentCheck(
            COLLECTION, key(), PATH, null, payloads.encodeJson(expectedValue), null);
  }

  @Override
  public Operation createInsert(long value) {
    return new Operation.DocumentInsert(COLLECTION, key(), encodeDocument(value));
  }

  @Override
  public Operation createPut(long value) {
    return new Operation.DocumentPut(COLLECTION, key(), encodeDocument(value));
  }

  @Override
  public Operation createUpdate(long value) {
    return new Operation.DocumentSet(COLLECTION, key(), PATH, payloads.encodeJson(value), false);
  }

  @Override
  public Operation createDelete() {
    return new Operation.DocumentDelete(COLLECTION, key());
  }

  @Override
  public Operation createComputedUpdate(long value) {
    return new Operation.DocumentExpressionSet(
        COLLECTION,
        key(),
        PATH,
        "size(document.value) > 0 ? next : document.value",
        false,
        Map.of("next", Value.of(payloads.encode(value))),
        "document.value != next");
  }

  /** Makes {@code write} a compare-and-set. */
  Operation addCondition(Operation write, long expectedValue) {
    return new Operation.DocumentConditionalWrite(
        (Operation.DocumentOperation) write,
        Map.of("expected", Value.of(payloads.encode(expectedValue))),
        expectedValue == Access.ABSENT
            ? "document == null"
            : "has(document.value) && document.value == expected");
  }

  private String encodeDocument(long value) {
    return "{\"value\":" + payloads.encodeJson(value) + ",\"group\":" + getGroup() + "}";
  }
}
