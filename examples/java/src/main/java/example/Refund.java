package example;

import static io.twofold.client.Operations.appendToDocument;
import static io.twofold.client.Operations.columns;
import static io.twofold.client.Operations.updateRow;

import io.twofold.client.Transaction;
import io.twofold.client.TwofoldClient;
import io.twofold.model.Reply;
import io.twofold.model.Value;
import java.util.Map;

/** Refunds a share of a vehicle's invoice. What it writes depends on what it reads. */
record Refund(String ticket, long timeMs, long vehicleId, int percent) {
  /** Returns the commit's reply. If that is INVALID, no step has been written. */
  Reply apply(TwofoldClient client) {
    return client.runInTransaction("refund/" + ticket + "@" + timeMs, this::runSteps);
  }

  /** Runs again after a deadlock or a failover, so it touches nothing but the transaction. */
  private void runSteps(Transaction transaction) {
    Map<String, Value> key = columns("vehicle_id", vehicleId);
    long amountCents =
        transaction.getRowForUpdate("invoices", key).orElseThrow().get("amount_cents").asLong();
    long refundCents = amountCents * percent / 100;
    transaction.commit(
        updateRow("invoices", key, columns("amount_cents", amountCents - refundCents)),
        appendToDocument(
            "journeys", "vehicle-" + vehicleId, "/refunds_cents", Long.toString(refundCents)));
  }
}
