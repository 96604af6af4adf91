package io.twofold.transfer.export;

import com.google.common.util.concurrent.Uninterruptibles;
import io.twofold.archive.format.Archive;
import io.twofold.archive.format.PointSearch;
import io.twofold.archive.format.RestorePoint;
import io.twofold.configuration.CommandException;
import io.twofold.model.Catalog;
import io.twofold.model.StoreName;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Chooses the point and the stores of an export, on which all its partitions then agree. */
record ExportPlanner(Archive archive, ExportOptions options, ExportOutput output) {
  /** An archive with a point this recent may still be running. */
  private static final Duration RECENT_POINT_AGE = Duration.ofMinutes(1);

  private static final Duration NEXT_POINT_TIMEOUT = Duration.ofSeconds(5);

  /** Returns the point of the output's plan, which this writes unless it exists. */
  RestorePoint adoptPoint() throws IOException {
    String archiveId = archive.getHeader().archiveId();
    ExportOutput.Plan plan = output.findPlan().orElse(null);
    if (plan == null) {
      RestorePoint point = choosePoint();
      plan =
          output.adoptPlan(
              ExportOutput.createPlan(archiveId, point, options),
              selectStores(archive.readCatalog(point)).stream().map(StoreName::name).toList());
    }
    if (!plan.archiveId().equals(archiveId)) {
      throw new CommandException("--output holds an export of another archive");
    }
    if (!plan.options().equals(options.describe())) {
      throw new CommandException(
          "--output holds an export with %s; this one has %s"
              .formatted(plan.options(), options.describe()));
    }
    return archive.readPoint(plan.point());
  }

  private RestorePoint choosePoint() throws IOException {
    if (options.pointNumber() != null) {
      return archive.readPoint(options.pointNumber());
    }
    Instant time = options.time();
    if (time == null) {
      return new PointSearch(archive).getPointAt(Long.MAX_VALUE);
    }
    RestorePoint point = new PointSearch(archive).getPointAt(time.toEpochMilli());
    if (!isOpenEnded(point, time)) {
      return point;
    }
    if (point.getTime().isAfter(Instant.now().minus(RECENT_POINT_AGE))) {
      Uninterruptibles.sleepUninterruptibly(NEXT_POINT_TIMEOUT);
    }
    RestorePoint later = new PointSearch(archive).getPointAt(time.toEpochMilli());
    if (isOpenEnded(later, time)
        && (later.number() != point.number() || time.isAfter(Instant.now()))) {
      throw new CommandException(
          "--time is %s, but the archive's latest point has the time %s"
              .formatted(time, later.getTime()));
    }
    return later;
  }

  /** Returns whether a later point could still precede {@code time}. */
  private boolean isOpenEnded(RestorePoint point, Instant time) throws IOException {
    return point.getTime().isBefore(time)
        && archive.findLastPointNumber().orElse(0) == point.number();
  }

  /** Throws if the point lacks a store, or two would share a directory. */
  List<StoreName> selectStores(Catalog catalog) {
    List<StoreName> stores = options.stores().isEmpty() ? catalog.listStores() : options.stores();
    Set<String> names = new HashSet<>(Set.of(ExportOutput.SUCCESS_NAME));
    for (StoreName store : stores) {
      if (!store.existsIn(catalog)) {
        throw new CommandException("the point has no " + store);
      }
      if (!names.add(store.name())) {
        throw new CommandException(
            "the name of %s is taken in the output; export it separately".formatted(store));
      }
    }
    return stores;
  }
}
