package io.twofold.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import io.twofold.model.Catalog;
import io.twofold.model.StoreImport;
import io.twofold.model.TwofoldException;
import io.twofold.snapshot.cut.DriverRequest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node commits a lock, and then fails the request because a coordinator shard is down. */
class ImportLockFailureTest {
  private static final String STORE_KEY = "table stock";

  private Catalog catalog = Catalog.EMPTY;
  private int remainingFailureCount;
  private final ImportLock lock =
      new ImportLock(() -> catalog, this::applyRequest, catalog, List.of(STORE_KEY));

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void failedLockRequestIsCancelled(int failureCount) {
    remainingFailureCount = failureCount;

    assertCheckFails("no leader");

    assertThat(catalog.getImport(STORE_KEY).isLocked()).isFalse();
    assertThat(lock.mayBeLocked())
        .as("the cancellation is unconfirmed")
        .isEqualTo(failureCount == 2);
  }

  @Test
  void lockOfAnotherRunIsNotCancelled() {
    catalog = catalog.withImports(Map.of(STORE_KEY, StoreImport.NONE.withCheckVersion(1)));

    assertCheckFails("another import");

    assertThat(catalog.getImport(STORE_KEY).isLocked()).isTrue();
  }

  private void assertCheckFails(String expectedMessage) {
    assertThatThrownBy(() -> lock.runCheck(_ -> fail("the check ran without the lock")))
        .hasMessageContaining(expectedMessage);
  }

  private void applyRequest(DriverRequest.SetImports request) {
    assertThat(request.catalogVersion()).isEqualTo(catalog.version());
    catalog = catalog.withImports(request.changes());
    if (remainingFailureCount-- > 0) {
      throw TwofoldException.unavailable("no leader of shard coordinator-1 answered");
    }
  }
}
