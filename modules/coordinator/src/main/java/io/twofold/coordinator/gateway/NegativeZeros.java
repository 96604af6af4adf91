package io.twofold.coordinator.gateway;

import io.twofold.api.wire.OperationView;
import io.twofold.api.wire.RequestView;
import io.twofold.model.Operation;
import io.twofold.model.Request;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/**
 * The meanings that release 0.6.0 may have given a one-shot request with zero parameters. It bound
 * the JSON number -0.0 as a float64, whereas a decimal has lost that sign.
 */
final class NegativeZeros implements Iterator<Request> {
  /** Each meaning costs a round trip, so later zeros take the sign of the last of these. */
  private static final int MAX_SIGN_COUNT = 5;

  private final ClientCall call;

  /** Has a bit for each zero that is negative in the next meaning. */
  private int signMask;

  NegativeZeros(ClientCall call) {
    this.call = call;
    RequestView view = call.openRequest();
    AtomicInteger zeroCount = new AtomicInteger();
    if (view.kind() == RequestView.Kind.TRANSACT) {
      for (int index = 0; index < view.getOperationCount(); index++) {
        view.readOperation(index)
            .expressions()
            .convertZerosToFloats(() -> zeroCount.incrementAndGet() > 0);
      }
    }
    this.signMask = (1 << Math.min(zeroCount.get(), MAX_SIGN_COUNT)) - 1;
  }

  @Override
  public boolean hasNext() {
    return signMask > 0;
  }

  @Override
  public Request next() {
    int mask = signMask--;
    AtomicInteger zeroIndex = new AtomicInteger();
    BooleanSupplier isNegative =
        () -> ((mask >> Math.min(zeroIndex.getAndIncrement(), MAX_SIGN_COUNT - 1)) & 1) != 0;
    RequestView view = call.openRequest();
    List<Operation> operations = new ArrayList<>();
    for (int index = 0; index < view.getOperationCount(); index++) {
      OperationView operation = view.readOperation(index);
      operation.expressions().convertZerosToFloats(isNegative);
      operations.add(operation.toOperation());
    }
    return new Request.OneShot(view.id().toOptionalString(), operations, view.timeoutMs());
  }
}
