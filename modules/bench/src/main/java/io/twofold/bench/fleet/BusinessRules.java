package io.twofold.bench.fleet;

import io.twofold.model.Operation;
import io.twofold.model.Value;
import java.util.Map;

/** A tiered tariff on the billing row and a reserve in the depot's row, both by expression. */
public final class BusinessRules {
  public static final String RESERVE = "reserve";

  /** A vehicle's first readings cost the higher fee, on top of their charge. */
  private static final int FIRST_TIER_COUNT = 3;

  private static final int FIRST_TIER_FEE_CENTS = 5;
  private static final int SECOND_TIER_FEE_CENTS = 2;

  private static final Map<String, String> TARIFF =
      Map.of(
          FleetSchema.AMOUNT,
          "amount_cents + price + (reading_count < %d ? %d : %d)"
              .formatted(FIRST_TIER_COUNT, FIRST_TIER_FEE_CENTS, SECOND_TIER_FEE_CENTS),
          FleetSchema.READING_COUNT,
          "reading_count + 1");
  private static final Map<String, String> TAKE_ONE = Map.of(FleetSchema.STOCK, "stock - 1");

  private BusinessRules() {}

  /** Returns the fees of a vehicle's first {@code readingCount} readings, in any order. */
  static long computeFeeCents(long readingCount) {
    long firstTierCount = Math.min(readingCount, FIRST_TIER_COUNT);
    return firstTierCount * FIRST_TIER_FEE_CENTS
        + (readingCount - firstTierCount) * SECOND_TIER_FEE_CENTS;
  }

  static Operation createCharge(Fleet fleet, int vehicle, Reading reading) {
    return new Operation.RowExpressionUpdate(
        fleet.getSchema().billing(),
        fleet.getBillingKey(vehicle),
        Map.of(),
        TARIFF,
        Map.of("price", Value.of(reading.getChargeCents())),
        null);
  }

  static Operation createStockTake(Fleet fleet, int depot) {
    return new Operation.RowExpressionUpdate(
        fleet.getSchema().depots(),
        fleet.getDepotKey(depot),
        Map.of(),
        TAKE_ONE,
        Map.of(),
        "stock > reserve");
  }
}
