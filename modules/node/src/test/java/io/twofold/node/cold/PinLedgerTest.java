package io.twofold.node.cold;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.document.cold.Pin;
import java.util.List;
import org.junit.jupiter.api.Test;

class PinLedgerTest {
  private static final long DELAY_MS = 1_000;
  private static final PinLedger EMPTY = new PinLedger(List.of(), false, 0);

  @Test
  void pinIsSupersededOnlyByACheckedSuccessorOfTheDelaysAge() {
    Pin first = Pin.create("a", 1, "1");
    Pin second = Pin.create("a", 2, "2");
    PinLedger unchecked = addPin(EMPTY, first).withUnchecked(second).withAddedAge(10 * DELAY_MS);
    PinLedger checked = unchecked.withChecked(second);

    assertThat(unchecked.listSuperseded(DELAY_MS)).isEmpty();
    assertThat(checked.withAddedAge(DELAY_MS - 1).listSuperseded(DELAY_MS)).isEmpty();
    assertThat(checked.withAddedAge(DELAY_MS).listSuperseded(DELAY_MS)).containsExactly(first);
  }

  @Test
  void electionsDoNotLengthenTheLedgerWithoutBound() {
    PinLedger ledger = EMPTY;
    for (int index = 0; index < 1_000; index++) {
      ledger = addPin(ledger, Pin.create("a", index / 250, Integer.toString(index)));
      ledger = ledger.withoutPins(ledger.listSuperseded(DELAY_MS));
    }

    assertThat(ledger.entries()).hasSizeLessThan(70);
    assertThat(ledger.entries().stream().map(entry -> entry.pin().floor()).distinct())
        .containsExactly(0L, 1L, 2L, 3L);
    assertThat(ledger.findNewestChecked()).contains(Pin.create("a", 3, "999"));
  }

  private static PinLedger addPin(PinLedger ledger, Pin pin) {
    return ledger.withUnchecked(pin).withChecked(pin);
  }
}
