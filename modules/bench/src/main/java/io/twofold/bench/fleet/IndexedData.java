package io.twofold.bench.fleet;

import io.twofold.bench.load.Arrival;
import io.twofold.model.ClusterService;
import io.twofold.model.Reply;
import io.twofold.model.SchemaChange;
import io.twofold.model.TransactionService;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** Data of a fleet that an index finds by a vehicle's attribute. */
public interface IndexedData {
  /** Creates the data of one run. */
  interface Factory {
    IndexedData createData(Fleet fleet, Ledger ledger, TransactionService service);
  }

  Fleet fleet();

  /** Loads the data, without its index. */
  void load(ClusterService cluster);

  SchemaChange createIndexAddition();

  SchemaChange createIndexDrop();

  /** Looks up the attribute of a vehicle, and adds a wrong answer to the ledger. */
  CompletableFuture<Reply> lookUpVehicle(int vehicle, int timeoutMs);

  default void loadWithIndex(ClusterService cluster) {
    load(cluster);
    cluster.changeSchema(createIndexAddition()).join();
  }

  /** Sends a timed lookup of a random vehicle. */
  default void sendLookup(Arrival arrival, RandomGenerator random) {
    var _ =
        lookUpVehicle(fleet().chooseVehicle(random), arrival.getRemainingMs())
            .thenAccept(reply -> arrival.complete("lookup", reply));
  }
}
