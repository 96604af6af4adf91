package io.twofold.client;

import io.grpc.ChannelCredentials;
import io.grpc.Metadata;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What {@link ClientBuilder} collects. It is never printed, because {@code headers} has the token.
 */
record ClientOptions(
    List<String> addresses,
    Duration timeout,
    boolean resend,
    int ioThreads,
    int maxInFlight,
    int maxBurstInFlight,
    ChannelCredentials credentials,
    Metadata headers,
    IdentityInterceptor identityInterceptor,
    Supplier<@Nullable String> traceParents) {}
