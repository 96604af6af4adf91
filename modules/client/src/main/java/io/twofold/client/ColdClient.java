package io.twofold.client;

import io.twofold.api.ColdProtos;
import io.twofold.api.v1.Proto;
import io.twofold.api.v1.TwofoldGrpc;
import io.twofold.model.ChangeToken;
import io.twofold.model.ColdService;
import io.twofold.model.ColdStatus;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The client's {@link ColdService}. */
record ColdClient(TwofoldClient client, UnaryCaller caller) implements ColdService {
  @Override
  public CompletableFuture<ColdStatus> startColdTier(String url) {
    return caller
        .call(
            TwofoldGrpc.getStartColdTierMethod(),
            Proto.StartColdTierRequest.newBuilder().setUrl(url).build())
        .thenApply(ColdProtos::fromProto);
  }

  @Override
  public CompletableFuture<ColdStatus> setTiering(
      String collection, String after, @Nullable ChangeToken token) {
    Proto.SetTieringRequest.Builder request =
        Proto.SetTieringRequest.newBuilder().setCollection(collection).setAfter(after);
    return new ChangeCall<Proto.ColdStatus, ColdStatus>(
            client,
            issued ->
                caller.call(
                    TwofoldGrpc.getSetTieringMethod(),
                    request.setChangeToken(issued.format()).build()),
            ColdProtos::fromProto)
        .start(token, false);
  }

  @Override
  public CompletableFuture<ColdStatus> getColdStatus() {
    return caller
        .call(TwofoldGrpc.getGetColdStatusMethod(), Proto.GetColdStatusRequest.getDefaultInstance())
        .thenApply(ColdProtos::fromProto);
  }

  @Override
  public CompletableFuture<ColdStatus> deletePin(String name) {
    return caller
        .call(
            TwofoldGrpc.getDeleteColdPinMethod(),
            Proto.DeleteColdPinRequest.newBuilder().setName(name).build())
        .thenApply(ColdProtos::fromProto);
  }
}
