package io.twofold.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

final class AcceptancesTest {
  private Catalog catalog = Catalog.EMPTY.apply(new SchemaChange.CreateCollection("c"));

  @Test
  void acceptanceKeepsARunningDetachment() {
    catalog = catalog.apply(new SchemaChange.DetachCollection("c"));

    assertThat(applyAcceptance(0).detachments()).hasSize(1).isEqualTo(catalog.detachments());
  }

  @Test
  void documentWithoutAWriteTimeCountsFromTheAcceptance() {
    catalog =
        ExpiryChanges.applyChange(
            catalog,
            new SchemaChange.SetExpiry(
                StoreName.ofCollection("c"), null, Duration.ofDays(1), false),
            () -> 1_000);

    Catalog accepted = applyAcceptance(5_000);
    assertThat(accepted.version()).isEqualTo(catalog.version() + 1);
    assertThat(accepted.expiryPolicies().get(0).resolveWriteTimeMs(0)).isEqualTo(5_000);
    assertThat(accepted.expiryPolicies().get(0).resolveWriteTimeMs(2_000)).isEqualTo(2_000);
    assertThat(applyAcceptance(500).expiryPolicies()).isEqualTo(catalog.expiryPolicies());
  }

  private Catalog applyAcceptance(long timeMs) {
    return Acceptances.applyAcceptance(catalog, catalog.getCollection("c"), () -> timeMs);
  }
}
