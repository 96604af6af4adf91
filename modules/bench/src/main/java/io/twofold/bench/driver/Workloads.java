package io.twofold.bench.driver;

import static java.util.Objects.requireNonNull;

import io.twofold.bench.fleet.DriverTrips;
import io.twofold.bench.fleet.Fleet;
import io.twofold.bench.fleet.Plates;
import io.twofold.bench.interfaces.InterfacesWorkload;
import io.twofold.bench.maintenance.MaintenanceWorkload;
import io.twofold.bench.neighbor.BulkRead;
import io.twofold.bench.neighbor.DropTable;
import io.twofold.bench.neighbor.FeedConsumer;
import io.twofold.bench.neighbor.HotDocument;
import io.twofold.bench.neighbor.IndexBuild;
import io.twofold.bench.neighbor.LargeEdit;
import io.twofold.bench.neighbor.LargePuts;
import io.twofold.bench.neighbor.NeighborWorkload;
import io.twofold.bench.neighbor.SnapshotReport;
import io.twofold.bench.neighbor.SparseScan;
import io.twofold.bench.neighbor.WriteBurst;
import io.twofold.bench.varied.VariedWorkload;
import io.twofold.bench.workload.AgedWorkload;
import io.twofold.bench.workload.ConditionalWorkload;
import io.twofold.bench.workload.DeadlockWorkload;
import io.twofold.bench.workload.ExclusiveWorkload;
import io.twofold.bench.workload.FailoverWorkload;
import io.twofold.bench.workload.HotDepotWorkload;
import io.twofold.bench.workload.IndexLookupWorkload;
import io.twofold.bench.workload.MixedWorkload;
import io.twofold.bench.workload.OutageWorkload;
import io.twofold.bench.workload.OverloadWorkload;
import io.twofold.bench.workload.SlowMachinesWorkload;
import io.twofold.bench.workload.SoakWorkload;
import io.twofold.bench.workload.Workload;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** The workloads by name. */
public final class Workloads {
  private static final Map<String, Supplier<Workload>> FACTORIES = new LinkedHashMap<>();

  static {
    FACTORIES.put("checkin", () -> new Workload() {});
    FACTORIES.put("mixed", MixedWorkload::new);
    FACTORIES.put(SoakWorkload.NAME, SoakWorkload::new);
    FACTORIES.put("aged", AgedWorkload::new);
    FACTORIES.put("varied", () -> new VariedWorkload(0.7));
    FACTORIES.put("varied-hot", () -> new VariedWorkload(0.8));
    FACTORIES.put("hot-depot", HotDepotWorkload::new);
    FACTORIES.put("conditional", () -> new ConditionalWorkload(Fleet.DepotLayout.EVEN, true));
    FACTORIES.put("hot-row", () -> new ConditionalWorkload(Fleet.DepotLayout.SINGLE, true));
    FACTORIES.put(
        "hot-row-unsalted", () -> new ConditionalWorkload(Fleet.DepotLayout.SINGLE, false));
    FACTORIES.put("exclusive", ExclusiveWorkload::new);
    FACTORIES.put("index-lookup", () -> new IndexLookupWorkload(Plates::new, 0.5));
    FACTORIES.put("document-lookup", () -> new IndexLookupWorkload(DriverTrips::new, 0.025));
    FACTORIES.put("deadlock", DeadlockWorkload::new);
    FACTORIES.put("overload", OverloadWorkload::new);
    FACTORIES.put("failover", FailoverWorkload::new);
    FACTORIES.put("slow-machines", SlowMachinesWorkload::new);
    FACTORIES.put("outage", OutageWorkload::new);
    FACTORIES.put(MaintenanceWorkload.NAME, MaintenanceWorkload::new);
    FACTORIES.put("hot-document", () -> new NeighborWorkload(new HotDocument()));
    FACTORIES.put("write-burst", () -> new NeighborWorkload(new WriteBurst()));
    FACTORIES.put("drop-table", () -> new NeighborWorkload(new DropTable()));
    FACTORIES.put("index-build", () -> new NeighborWorkload(new IndexBuild(Plates::new)));
    FACTORIES.put(
        "document-index-build", () -> new NeighborWorkload(new IndexBuild(DriverTrips::new)));
    FACTORIES.put("large-puts", () -> new NeighborWorkload(new LargePuts()));
    FACTORIES.put("large-edit", () -> new NeighborWorkload(new LargeEdit()));
    FACTORIES.put("sparse-scan", () -> new NeighborWorkload(new SparseScan()));
    FACTORIES.put("bulk-read", () -> new NeighborWorkload(new BulkRead()));
    FACTORIES.put("snapshot", () -> new NeighborWorkload(new SnapshotReport()));
    FACTORIES.put("feed", () -> new NeighborWorkload(new FeedConsumer()));
    FACTORIES.put("interfaces", InterfacesWorkload::new);
  }

  private Workloads() {}

  public static List<String> listNames() {
    return List.copyOf(FACTORIES.keySet());
  }

  /** Returns {@code name}, or throws if no workload has it. */
  public static String requireKnown(String name) {
    if (!FACTORIES.containsKey(name)) {
      throw new IllegalArgumentException(
          "unknown workload '" + name + "'; expected one of " + listNames());
    }
    return name;
  }

  public static Workload create(String name) {
    return requireNonNull(FACTORIES.get(requireKnown(name))).get();
  }
}
