package io.twofold.checker.restore;

import io.twofold.model.Operation;
import io.twofold.model.Request;
import io.twofold.model.Value;
import java.util.List;
import java.util.Map;

/**
 * An event whose effects identify it. It writes a row, moves money between two accounts by escrow,
 * appends to a journal document, and replaces its client's receipt document.
 */
public final class Transfer {
  static final int ACCOUNT_COUNT = 5;
  static final int JOURNAL_COUNT = 12;
  static final int TIMEOUT_MS = 500;
  static final String ACCOUNTS = "accounts";
  static final String TRANSFERS = "transfers";
  static final String JOURNALS = "journals";
  static final String RECEIPTS = "receipts";

  /** A position in the order of all starts and acknowledgements, and the Unix time there. */
  public record Moment(long sequence, long timeMs) {
    static final Moment NEVER = new Moment(Long.MAX_VALUE, Long.MAX_VALUE);
  }

  final int number;
  final int client;

  /** The number of the client's previous transfer, or -1. */
  final int previous;

  /**
   * Whether the client aborts the first id, and commits under a derived one (docs/guide/ids.md).
   */
  final boolean abortsFirstId;

  final Moment started;
  Moment acknowledged = Moment.NEVER;

  Transfer(int number, int client, int previous, boolean abortsFirstId, Moment started) {
    this.number = number;
    this.client = client;
    this.previous = previous;
    this.abortsFirstId = abortsFirstId;
    this.started = started;
  }

  static Map<String, Value> toKey(int id) {
    return Map.of("id", Value.of(id));
  }

  int getSourceAccount() {
    return number % ACCOUNT_COUNT;
  }

  int getTargetAccount() {
    return number / ACCOUNT_COUNT % ACCOUNT_COUNT;
  }

  String getId(boolean isDerived) {
    return "transfer-" + number + (isDerived ? "#2" : "");
  }

  Request toRequest(boolean isDerived) {
    return new Request.OneShot(
        getId(isDerived),
        List.of(
            new Operation.RowPut(TRANSFERS, toKey(number), Map.of("client", Value.of(client))),
            addToBalance(getSourceAccount(), -number),
            addToBalance(getTargetAccount(), number),
            new Operation.DocumentAppend(
                JOURNALS, "" + number % JOURNAL_COUNT, "", "" + number, true),
            new Operation.DocumentDelete(RECEIPTS, "" + previous),
            new Operation.DocumentPut(RECEIPTS, "" + number, "{}")),
        TIMEOUT_MS);
  }

  private static Operation addToBalance(int account, long delta) {
    return new Operation.RowAdd(ACCOUNTS, toKey(account), Map.of("balance", Value.of(delta)));
  }
}
