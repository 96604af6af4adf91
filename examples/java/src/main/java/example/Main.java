package example;

import static io.twofold.client.Operations.columns;
import static io.twofold.client.Operations.getDocument;
import static io.twofold.client.Operations.getRow;
import static io.twofold.client.Operations.insertRow;

import io.twofold.client.TwofoldClient;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Reply;
import io.twofold.model.Result;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/** Runs check-ins and a refund, each delivered twice. The argument is a node's gRPC address. */
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    String address = arguments.length > 0 ? arguments[0] : "127.0.0.1:7401";
    try (TwofoldClient client = TwofoldClient.connect(List.of(address))) {
      createSchema(client);
      long nowMs = System.currentTimeMillis();
      long vehicleId = nowMs % 1_000_000_000;
      Map<String, Value> key = columns("vehicle_id", vehicleId);
      requireCommitted(
          client.transact(
              "register@" + nowMs, insertRow("invoices", key, columns("amount_cents", 0))));

      Queue<CheckIn> queue = new ArrayDeque<>();
      for (int sequence = 1; sequence <= 4; sequence++) {
        CheckIn checkIn = new CheckIn(vehicleId, sequence, nowMs, 25);
        queue.addAll(List.of(checkIn, checkIn));
      }
      drainQueue(queue, new CheckInConsumer(client));

      Refund refund = new Refund("ticket-" + vehicleId, nowMs, vehicleId, 10);
      System.out.println("refund: " + requireCommitted(refund.apply(client)).status());
      System.out.println("refund again: duplicate = " + refund.apply(client).duplicate());

      List<Result> results =
          client.read(getRow("invoices", key), getDocument("journeys", "vehicle-" + vehicleId, ""));
      long amountCents = ((Result.Row) results.get(0)).columns().get("amount_cents").asLong();
      System.out.println(amountCents + " cents for " + ((Result.Document) results.get(1)).json());
      if (amountCents != 90) {
        throw new IllegalStateException("amount_cents is " + amountCents + ", expected 90");
      }
    }
  }

  private static Reply requireCommitted(Reply reply) {
    if (!reply.isCommitted()) {
      throw new IllegalStateException(reply.status() + ": " + reply.error().message());
    }
    return reply;
  }

  private static void createSchema(TwofoldClient client) {
    List<Column> columns =
        List.of(
            Column.of("vehicle_id", ColumnType.INT64),
            Column.of("amount_cents", ColumnType.INT64).withMin(Value.of(0)));
    client.createTable(new TableSchema("invoices", List.of("vehicle_id"), List.of(), columns));
    client.createCollection("journeys");
  }

  /** Stands in for a message broker, which would keep many deliveries in flight. */
  private static void drainQueue(Queue<CheckIn> queue, CheckInConsumer consumer) {
    for (CheckIn checkIn; (checkIn = queue.poll()) != null; ) {
      CheckInConsumer.Disposition disposition = consumer.consume(checkIn).join();
      System.out.println(checkIn.getTransactionId() + ": " + disposition);
      if (disposition == CheckInConsumer.Disposition.REDELIVER) {
        queue.add(checkIn);
      } else if (disposition == CheckInConsumer.Disposition.REDELIVER_AND_STOP) {
        throw new IllegalStateException("the cluster refuses this client");
      }
    }
  }
}
