package io.twofold.client;

import io.twofold.api.ArchiveProtos;
import io.twofold.api.v1.Proto;
import io.twofold.api.v1.TwofoldGrpc;
import io.twofold.model.ArchiveService;
import io.twofold.model.ArchiveStatus;
import io.twofold.model.ArchiveVerification;
import io.twofold.model.ChangeToken;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The client's {@link ArchiveService}. */
record ArchiveClient(TwofoldClient client, UnaryCaller caller) implements ArchiveService {
  @Override
  public CompletableFuture<ArchiveStatus> startArchive(
      String url, @Nullable String retention, @Nullable ChangeToken token) {
    Proto.StartArchiveRequest.Builder request = Proto.StartArchiveRequest.newBuilder().setUrl(url);
    if (retention != null) {
      request.setRetention(retention);
    }
    return new ChangeCall<Proto.ArchiveStatus, ArchiveStatus>(
            client,
            issued ->
                caller.call(
                    TwofoldGrpc.getStartArchiveMethod(),
                    request.setChangeToken(issued.format()).build()),
            ArchiveProtos::fromProto)
        .start(token, false);
  }

  @Override
  public CompletableFuture<ArchiveStatus> stopArchive(@Nullable ChangeToken token) {
    return new ChangeCall<Proto.ArchiveStatus, ArchiveStatus>(
            client,
            issued ->
                caller.call(
                    TwofoldGrpc.getStopArchiveMethod(),
                    Proto.StopArchiveRequest.newBuilder().setChangeToken(issued.format()).build()),
            ArchiveProtos::fromProto)
        .start(token, false);
  }

  @Override
  public CompletableFuture<ArchiveStatus> getArchiveStatus() {
    return caller
        .call(
            TwofoldGrpc.getGetArchiveStatusMethod(),
            Proto.GetArchiveStatusRequest.getDefaultInstance())
        .thenApply(ArchiveProtos::fromProto);
  }

  @Override
  public CompletableFuture<ArchiveVerification> pollVerification(
      String verificationId, boolean isDeep) {
    return caller
        .call(
            TwofoldGrpc.getVerifyArchiveMethod(),
            Proto.VerifyArchiveRequest.newBuilder()
                .setVerificationId(verificationId)
                .setDeep(isDeep)
                .build())
        .thenApply(ArchiveProtos::fromProto);
  }
}
