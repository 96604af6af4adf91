package io.twofold.client;

import static java.util.function.Predicate.not;

import com.google.protobuf.MessageLite;
import io.grpc.Attributes;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ClientStreamTracer;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.netty.shaded.io.netty.channel.EventLoop;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.StreamObserver;
import io.twofold.api.GrpcErrors;
import io.twofold.api.v1.TwofoldGrpc;
import io.twofold.model.ErrorCode;
import io.twofold.model.Status;
import io.twofold.model.TwofoldException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes unary calls to the node that answered last, and fails over to the others. Thread-safe. */
final class UnaryCaller {
  /** The timeout of a call's first try. It doubles, so that a slow call still completes. */
  private static final Duration FIRST_TRY_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration LONG_FIRST_TRY_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration TABLE_READ_TIMEOUT = Duration.ofMinutes(15);

  /** Half of a backup's lease, so that a renewal fails over before the lease ends. */
  private static final Duration TRANSFER_FIRST_TRY_TIMEOUT = Duration.ofSeconds(30);

  /** A try whose connection is not ready after this long connects to all untried nodes too. */
  private static final Duration MAX_PROBE_DELAY = Duration.ofMillis(1_500);

  private static final int TRANSFER_TRY_COUNT = 5;
  private static final int SILENT_TRY_COUNT = 3;

  private static final Set<MethodDescriptor<?, ?>> CHANGE_METHODS =
      Set.of(
          TwofoldGrpc.getChangeSchemaMethod(),
          TwofoldGrpc.getChangeClusterMethod(),
          TwofoldGrpc.getSetTieringMethod(),
          TwofoldGrpc.getStartColdTierMethod(),
          TwofoldGrpc.getStartArchiveMethod(),
          TwofoldGrpc.getStopArchiveMethod());

  private final EventLoop loop;
  private final ClientOptions options;
  private final SilenceDetector silenceDetector;
  private final Set<UnaryCall<?, ?>> pendingCalls = ConcurrentHashMap.newKeySet();
  private final Map<String, ManagedChannel> channels = new HashMap<>();
  private List<String> advertisedAddresses;
  private int advertisedIndex;
  private String currentAddress;
  private boolean isClosed;

  UnaryCaller(EventLoop loop, ClientOptions options) {
    this.loop = loop;
    this.options = options;
    silenceDetector = new SilenceDetector(loop, options.timeout().multipliedBy(2));
    advertisedAddresses = options.addresses();
    currentAddress = advertisedAddresses.get(0);
  }

  synchronized void setAdvertisedAddresses(List<String> addresses) {
    advertisedAddresses = addresses;
  }

  /** Sends the next calls to {@code address} first. */
  synchronized void setCurrentAddress(String address) {
    currentAddress = address;
  }

  /** Returns a future that fails only with {@link TwofoldException}. */
  <Q, R> CompletableFuture<R> call(MethodDescriptor<Q, R> method, Q request) {
    return start(new UnaryCall<>(method, request, FIRST_TRY_TIMEOUT, options.timeout()));
  }

  /** Like {@link #call}, for a call that reads a whole table or every log. */
  <Q, R> CompletableFuture<R> callWithLongTimeout(MethodDescriptor<Q, R> method, Q request) {
    return start(
        new UnaryCall<>(
            method, request, LONG_FIRST_TRY_TIMEOUT, options.timeout().plus(TABLE_READ_TIMEOUT)));
  }

  /**
   * Like {@link #call}, for a request or response that may take minutes on a slow link. The
   * client's timeout bounds only the retries after failures other than a try's timeout. A try also
   * ends once its node has been silent for twice the client's timeout.
   */
  <Q extends MessageLite, R> CompletableFuture<R> callWithLargeMessage(
      MethodDescriptor<Q, R> method, Q request) {
    UnaryCall<Q, R> call =
        new UnaryCall<>(method, request, TRANSFER_FIRST_TRY_TIMEOUT, options.timeout());
    call.remainingTransferTryCount = TRANSFER_TRY_COUNT;
    call.requestBytes = request.getSerializedSize();
    return start(call);
  }

  private <Q, R> CompletableFuture<R> start(UnaryCall<Q, R> call) {
    pendingCalls.add(call);
    call.result.whenComplete((result, failure) -> pendingCalls.remove(call));
    call.send();
    return call.result;
  }

  void close() {
    List<ManagedChannel> openChannels;
    synchronized (this) {
      isClosed = true;
      openChannels = List.copyOf(channels.values());
    }
    pendingCalls.forEach(call -> call.fail(createClosedException()));
    openChannels.forEach(ManagedChannel::shutdownNow);
  }

  private record Target(String address, ManagedChannel channel) {
    boolean isReady() {
      return channel.getState(false) == ConnectivityState.READY;
    }
  }

  private synchronized @Nullable Target chooseTarget() {
    if (isClosed) {
      return null;
    }
    String address = currentAddress;
    return new Target(
        address,
        channels.computeIfAbsent(address, unused -> Channels.open(address, loop, options)));
  }

  /** Drops the channel too, because gRPC would delay its reconnection by up to two minutes. */
  private synchronized void skipTarget(Target target) {
    if (channels.remove(target.address, target.channel)) {
      target.channel.shutdown();
      if (currentAddress.equals(target.address)) {
        currentAddress = chooseNextAddress();
      }
    }
  }

  /** Alternates between advertised addresses and other given ones, such as a load balancer's. */
  private String chooseNextAddress() {
    List<String> unadvertised =
        options.addresses().stream().filter(not(advertisedAddresses::contains)).toList();
    if (!unadvertised.isEmpty() && advertisedAddresses.contains(currentAddress)) {
      return unadvertised.get(Math.floorMod(advertisedIndex, unadvertised.size()));
    }
    int currentIndex = advertisedAddresses.indexOf(currentAddress);
    advertisedIndex = (currentIndex < 0 ? advertisedIndex : currentIndex) + 1;
    return advertisedAddresses.get(Math.floorMod(advertisedIndex, advertisedAddresses.size()));
  }

  private synchronized List<String> listOtherAddresses(Set<String> triedAddresses) {
    return Stream.concat(advertisedAddresses.stream(), options.addresses().stream())
        .distinct()
        .filter(not(triedAddresses::contains))
        .toList();
  }

  /**
   * Cancels {@code call} in favor of another node that connects before {@code target} does. Silent
   * nodes would otherwise each use up a try's timeout. The caller cancels {@code readyAddress}
   * after the try.
   */
  private void scheduleConnectionProbe(
      Target target,
      ClientCall<?, ?> call,
      Set<String> triedAddresses,
      CompletableFuture<String> readyAddress) {
    readyAddress.thenAccept(
        address -> {
          if (!target.isReady()) {
            setCurrentAddress(address);
            call.cancel("the node has not accepted a connection", null);
          }
        });
    loop.schedule(
        () -> {
          if (!readyAddress.isDone() && !target.isReady()) {
            new ConnectionProbe(loop, options)
                .findReadyAddress(listOtherAddresses(triedAddresses), readyAddress);
          }
        },
        Math.min(MAX_PROBE_DELAY.toNanos(), options.timeout().toNanos() / 4),
        TimeUnit.NANOSECONDS);
  }

  private synchronized int countAddresses() {
    return advertisedAddresses.size() + options.addresses().size();
  }

  private boolean isSentOnce(MethodDescriptor<?, ?> method) {
    return !options.resend() && CHANGE_METHODS.contains(method);
  }

  private static TwofoldException createClosedException() {
    return TwofoldException.unavailable("the client is closed");
  }

  /** A node makes these checks before it looks at the change token. */
  private static boolean isCallerRefused(TwofoldException failure) {
    ErrorCode code = failure.getError().code();
    return code == ErrorCode.UNAUTHENTICATED
        || code == ErrorCode.PERMISSION_DENIED
        || code == ErrorCode.HISTORY_CHANGED;
  }

  private static boolean isUnknownName(TwofoldException failure) {
    ErrorCode code = failure.getError().code();
    return code == ErrorCode.UNKNOWN_COLUMN || code == ErrorCode.UNKNOWN_TABLE;
  }

  /** Records whether a try was given to a connection. One that ends before that is never sent. */
  private static final class ConnectionTracer extends ClientStreamTracer.Factory {
    volatile boolean hadConnection;

    @Override
    public ClientStreamTracer newClientStreamTracer(
        ClientStreamTracer.StreamInfo info, Metadata headers) {
      return new ClientStreamTracer() {
        @Override
        public void streamCreated(Attributes transportAttributes, Metadata sentHeaders) {
          hadConnection = true;
        }
      };
    }
  }

  private final class UnaryCall<Q, R> {
    final CompletableFuture<R> result = new CompletableFuture<>();
    private final MethodDescriptor<Q, R> method;
    private final Q request;
    private long deadlineNanos;

    /** The number of tries that may still run to their own timeout, past {@link #deadlineNanos}. */
    private int remainingTransferTryCount;

    private int requestBytes;
    private int silentTryCount;

    /** The sends that are in flight, or that had a connection and failed without a refusal. */
    private final AtomicInteger inDoubtCount = new AtomicInteger();

    /** A near node that has refused this call must not displace the tries to distant ones. */
    private final Set<String> triedAddresses = ConcurrentHashMap.newKeySet();

    private long tryTimeoutNanos;
    private int failureCount;

    /** It explains more than the timeout of a last try that the call's deadline cut short. */
    private @Nullable TwofoldException lastRefusal;

    UnaryCall(
        MethodDescriptor<Q, R> method, Q request, Duration firstTryTimeout, Duration timeout) {
      this.deadlineNanos = System.nanoTime() + timeout.toNanos();
      this.tryTimeoutNanos = (isSentOnce(method) ? timeout : firstTryTimeout).toNanos();
      this.method = method;
      this.request = request;
    }

    void send() {
      if (result.isDone()) {
        return;
      }
      Target target = chooseTarget();
      if (target == null) {
        fail(createClosedException());
        return;
      }
      long timeoutNanos =
          remainingTransferTryCount > 0
              ? tryTimeoutNanos
              : Math.min(tryTimeoutNanos, deadlineNanos - System.nanoTime());
      ConnectionTracer tracer = new ConnectionTracer();
      CallOptions callOptions =
          CallOptions.DEFAULT
              .withDeadlineAfter(timeoutNanos, TimeUnit.NANOSECONDS)
              .withStreamTracerFactory(tracer);
      inDoubtCount.incrementAndGet();
      triedAddresses.add(target.address);
      ClientCall<Q, R> grpcCall =
          target.channel.newCall(method, silenceDetector.addTracer(callOptions, target.address));
      Future<?> watch =
          remainingTransferTryCount > 0
              ? silenceDetector.watchCall(grpcCall, requestBytes, target.channel, target.address)
              : CompletableFuture.allOf();
      CompletableFuture<String> probe = new CompletableFuture<>();
      ClientCalls.asyncUnaryCall(
          grpcCall,
          request,
          new StreamObserver<R>() {
            @Override
            public void onNext(R response) {
              result.complete(response);
            }

            @Override
            public void onError(Throwable failure) {
              watch.cancel(false);
              probe.cancel(false);
              if (!tracer.hadConnection || GrpcErrors.isRefusal(failure)) {
                inDoubtCount.decrementAndGet();
              }
              retryOrFail(target, failure);
            }

            @Override
            public void onCompleted() {
              watch.cancel(false);
              probe.cancel(false);
            }
          });
      if (!isSentOnce(method) && !target.isReady()) {
        scheduleConnectionProbe(target, grpcCall, triedAddresses, probe);
      }
    }

    /**
     * A change is RETRY, or INVALID for an unknown name or a refused caller, only if none of its
     * sends can have applied. Those may have changed after an earlier send.
     */
    void fail(TwofoldException cause) {
      boolean isInDoubt = CHANGE_METHODS.contains(method) && inDoubtCount.get() > 0;
      boolean refusesOneSend =
          cause.getStatus() == Status.RETRY
              || (cause.getStatus() == Status.INVALID
                  && (isUnknownName(cause) || isCallerRefused(cause)));
      result.completeExceptionally(
          isInDoubt && refusesOneSend
              ? new TwofoldException(Status.UNKNOWN, cause.getError().toInDoubtError())
              : cause);
    }

    private void retryOrFail(Target target, Throwable failure) {
      TwofoldException cause = GrpcErrors.fromGrpc(failure, target.address);
      // Another node may still serve the client's history.
      boolean hasOtherNode =
          cause.getError().code() == ErrorCode.HISTORY_CHANGED && failureCount < countAddresses();
      if ((cause.getStatus() == Status.INVALID && !hasOtherNode)
          || cause.getError().code() == ErrorCode.EXPIRED
          || isUnknownName(cause)
          || result.isDone()) {
        fail(cause);
        return;
      }
      skipTarget(target);
      if (isSentOnce(method) && !GrpcErrors.isConnectFailure(failure)) {
        fail(cause);
        return;
      }
      if (io.grpc.Status.fromThrowable(failure).getCode()
          == io.grpc.Status.Code.DEADLINE_EXCEEDED) {
        if (remainingTransferTryCount > 0 && --remainingTransferTryCount > 0) {
          deadlineNanos += tryTimeoutNanos;
        }
        tryTimeoutNanos *= 2;
      } else {
        lastRefusal = cause;
        boolean isSilent =
            remainingTransferTryCount > 0
                && io.grpc.Status.fromThrowable(failure).getCode() == io.grpc.Status.Code.CANCELLED;
        if (isSilent && ++silentTryCount < SILENT_TRY_COUNT) {
          deadlineNanos = System.nanoTime() + options.timeout().toNanos();
        }
      }
      long backoffNanos = Backoff.computeNanos(failureCount++, cause.getError());
      if (System.nanoTime() + 2 * backoffNanos - deadlineNanos >= 0) {
        fail(lastRefusal != null ? lastRefusal : cause);
      } else {
        loop.schedule(this::send, backoffNanos, TimeUnit.NANOSECONDS);
      }
    }
  }
}
