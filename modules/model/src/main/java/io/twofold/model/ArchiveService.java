package io.twofold.model;

import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A cluster's continuous backup. Thread-safe. Futures fail with {@link TwofoldException}. */
public interface ArchiveService {
  /**
   * Starts or resumes the archive at {@code url}, or changes its retention. Completes before the
   * first restore point.
   *
   * @param url an absolute path that all nodes share, or {@code s3://BUCKET/PREFIX}
   * @param retention a duration such as {@code 14d}; null for the archive's present one, or 14 days
   * @param token see {@link ClusterService#issueChangeToken}; null for a new one
   */
  CompletableFuture<ArchiveStatus> startArchive(
      String url, @Nullable String retention, @Nullable ChangeToken token);

  /** Ends the uploads and the deletions. The archive can still be verified and restored. */
  CompletableFuture<ArchiveStatus> stopArchive(@Nullable ChangeToken token);

  CompletableFuture<ArchiveStatus> getArchiveStatus();

  /**
   * Starts a verification unless one is running, and completes within a second. Repeat the call
   * until the result is {@link ArchiveVerification#complete}.
   *
   * @param verificationId any text of up to 128 characters, the same in each repetition
   * @param isDeep whether to replay the log too, and compare the result with the next base
   */
  CompletableFuture<ArchiveVerification> pollVerification(String verificationId, boolean isDeep);

  /** Repeats {@link #pollVerification} until the verification has ended. */
  default CompletableFuture<ArchiveVerification> verifyArchive(boolean isDeep) {
    CompletableFuture<ArchiveVerification> result = new CompletableFuture<>();
    pollUntilComplete(UUID.randomUUID().toString(), isDeep, result);
    return result;
  }

  private void pollUntilComplete(
      String verificationId, boolean isDeep, CompletableFuture<ArchiveVerification> result) {
    pollVerification(verificationId, isDeep)
        .whenComplete(
            (verification, failure) -> {
              if (failure != null) {
                result.completeExceptionally(failure);
              } else if (verification.complete()) {
                result.complete(verification);
              } else if (!result.isDone()) {
                pollUntilComplete(verificationId, isDeep, result);
              }
            });
  }
}
