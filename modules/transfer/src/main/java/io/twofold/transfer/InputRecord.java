package io.twofold.transfer;

import io.twofold.model.ImportStep.DocumentAttributes;
import io.twofold.model.Operation;

/**
 * One record of an input file: the line on which it starts, its size and its operation.
 *
 * @param idType the type of the MongoDB {@code _id} that became its key, or empty
 */
record InputRecord(
    long lineNumber,
    int characterCount,
    Operation operation,
    String idType,
    DocumentAttributes attributes) {
  InputRecord(long lineNumber, int characterCount, Operation operation) {
    this(lineNumber, characterCount, operation, "", DocumentAttributes.NONE);
  }
}
