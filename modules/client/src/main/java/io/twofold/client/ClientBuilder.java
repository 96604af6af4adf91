package io.twofold.client;

import io.grpc.ChannelCredentials;
import io.grpc.InsecureChannelCredentials;
import io.grpc.Metadata;
import io.grpc.TlsChannelCredentials;
import io.twofold.model.TwofoldException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Collects the options of a {@link TwofoldClient}. */
public final class ClientBuilder {
  private static final Metadata.Key<String> AUTHORIZATION =
      Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);
  private static final Pattern TOKEN = Pattern.compile("[!-~]+");
  private static final Pattern ADDRESS = Pattern.compile("([\\w.-]+|\\[[0-9a-fA-F:.]+]):\\d{1,5}");

  private final List<String> addresses;
  private Duration timeout = Duration.ofSeconds(10);
  private boolean resend = true;
  private Supplier<@Nullable String> traceParents = () -> null;
  private int ioThreads = Math.max(1, Math.min(4, Runtime.getRuntime().availableProcessors() / 4));
  private int maxInFlight = 65_536;

  /** Requests of a burst take at most a quarter of the heap. */
  private int maxBurstInFlight =
      (int)
          Math.max(
              maxInFlight,
              Math.min(
                  8L * maxInFlight, Runtime.getRuntime().maxMemory() / 4 / Call.BYTES_PER_PERMIT));

  private @Nullable ChannelCredentials tlsCredentials;
  private final Metadata headers = new Metadata();

  ClientBuilder(List<String> addresses) {
    require(!addresses.isEmpty(), "grpcAddresses is empty");
    for (String address : addresses) {
      require(ADDRESS.matcher(address).matches(), "address '" + address + "' is not host:port");
    }
    this.addresses = List.copyOf(addresses);
  }

  /** Uses TLS, and trusts only nodes certified by the authority in {@code pemFile}. */
  public ClientBuilder caFile(Path pemFile) {
    try {
      tlsCredentials = TlsChannelCredentials.newBuilder().trustManager(pemFile.toFile()).build();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the authority's certificate", e);
    }
    return this;
  }

  /**
   * Sends {@code token} with every call, and only over TLS. Without {@link #caFile}, the JVM's
   * trust store applies.
   */
  public ClientBuilder token(String token) {
    require(TOKEN.matcher(token).matches(), "token must match " + TOKEN);
    headers.discardAll(AUTHORIZATION);
    headers.put(AUTHORIZATION, "Bearer " + token);
    if (tlsCredentials == null) {
      tlsCredentials = TlsChannelCredentials.create();
    }
    return this;
  }

  /** Sets how long a call without its own timeout is tried. The default is 10 s. */
  public ClientBuilder timeout(Duration timeout) {
    require(timeout.compareTo(Duration.ZERO) > 0, "timeout must be positive, got " + timeout);
    this.timeout = timeout;
    return this;
  }

  /** With false, each request is sent once and RETRY and UNKNOWN reach the caller. */
  public ClientBuilder resend(boolean resend) {
    this.resend = resend;
    return this;
  }

  /**
   * Sets the most I/O threads, each with one connection to every coordinator node. Only as many
   * work as the load needs.
   */
  public ClientBuilder ioThreads(int ioThreads) {
    require(ioThreads > 0, "ioThreads must be positive, got " + ioThreads);
    this.ioThreads = ioThreads;
    return this;
  }

  /**
   * Sets the most unanswered requests. A request counts once more for every 2 KiB of its size. The
   * default is 65,536, and up to eight times that for the first 5 s of a backlog.
   */
  public ClientBuilder maxInFlight(int maxInFlight) {
    require(maxInFlight > 0, "maxInFlight must be positive, got " + maxInFlight);
    this.maxInFlight = maxInFlight;
    maxBurstInFlight = maxInFlight;
    return this;
  }

  /**
   * Sets the source of each request's W3C trace context, which is called on the thread that submits
   * the request. Nodes export the stages of sampled transactions. Null, an invalid value and an
   * unsampled one send nothing. Nodes of release 0.5.0 refuse a sampled request as INVALID.
   */
  public ClientBuilder traceParents(Supplier<@Nullable String> traceParents) {
    this.traceParents = traceParents;
    return this;
  }

  /**
   * Waits until a node answers.
   *
   * @throws TwofoldException if none does within the timeout
   */
  public TwofoldClient connect() {
    ChannelCredentials credentials =
        tlsCredentials == null ? InsecureChannelCredentials.create() : tlsCredentials;
    return new TwofoldClient(
        new ClientOptions(
            addresses,
            timeout,
            resend,
            ioThreads,
            maxInFlight,
            maxBurstInFlight,
            credentials,
            headers,
            new IdentityInterceptor(),
            traceParents));
  }

  private static void require(boolean condition, String message) {
    if (!condition) {
      throw new IllegalArgumentException(message);
    }
  }
}
