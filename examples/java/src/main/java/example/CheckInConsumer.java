package example;

import static io.twofold.client.Operations.addToRow;
import static io.twofold.client.Operations.columns;
import static io.twofold.client.Operations.createOrAppendToDocument;

import io.twofold.client.TwofoldClient;
import io.twofold.model.Reply;
import java.util.concurrent.CompletableFuture;

/** Applies each check-in of an at-least-once queue exactly once. */
record CheckInConsumer(TwofoldClient client) {
  /** What to tell the queue about a delivery. */
  enum Disposition {
    ACKNOWLEDGE,
    REDELIVER,
    /** The event is valid, but this client can apply none. Redeliver it to a new client. */
    REDELIVER_AND_STOP,
    DEAD_LETTER
  }

  CompletableFuture<Disposition> consume(CheckIn checkIn) {
    String reading =
        "{\"sequence\": %s, \"charge_cents\": %s}"
            .formatted(checkIn.sequence(), checkIn.chargeCents());
    return client
        .transactAsync(
            checkIn.getTransactionId(),
            addToRow(
                "invoices",
                columns("vehicle_id", checkIn.vehicleId()),
                columns("amount_cents", checkIn.chargeCents())),
            createOrAppendToDocument(
                "journeys", "vehicle-" + checkIn.vehicleId(), "/readings", reading))
        .thenApply(CheckInConsumer::chooseDisposition);
  }

  private static Disposition chooseDisposition(Reply reply) {
    return switch (reply.status()) {
      case COMMITTED -> Disposition.ACKNOWLEDGE;
      // The client has already resent for 10 s. A redelivery has the same id, so it is safe.
      case RETRY, UNKNOWN -> Disposition.REDELIVER;
      default -> {
        System.err.println(reply.id() + " is " + reply.status() + ": " + reply.error().message());
        yield switch (reply.error().code()) {
          // After a restore, also replay the queue from before the restored time.
          case HISTORY_CHANGED, UNAUTHENTICATED, PERMISSION_DENIED ->
              Disposition.REDELIVER_AND_STOP;
          default -> Disposition.DEAD_LETTER;
        };
      }
    };
  }
}
