package io.twofold.server.access;

import io.twofold.coordinator.gateway.ClientCall;
import io.twofold.model.Reply;

/** A call of a {@link Session}, which times it and limits its results. */
public abstract class SessionCall extends ClientCall {
  private final Session session;
  private final long startNanos;
  private long reservedResultBytes;

  protected SessionCall(Session session, byte[] encodedRequest) {
    super(encodedRequest);
    this.session = session;
    this.startNanos = session.getTimer().start();
  }

  /** Passes the reply on to the client. Runs on any thread. */
  protected abstract void sendReply(Reply reply);

  /** Runs the call, if the session has the permission to. Whatever fails, the call gets a reply. */
  public final void start() {
    session.start(this);
  }

  @Override
  protected final boolean isFromClient() {
    return true;
  }

  @Override
  protected final void onReply(Reply reply) {
    stopTimer();
    long byteCount = ResultSizes.estimateByteCount(reply);
    Reply limitedReply = session.reserveResults(this, reply, byteCount);
    reservedResultBytes = limitedReply.results().isEmpty() ? 0 : byteCount;
    sendReply(limitedReply);
  }

  /** Returns the {@link ResultSizes} of the reply, which the session's buffer is charged for. */
  protected final long getReservedResultBytes() {
    return reservedResultBytes;
  }

  protected final void stopTimer() {
    session.getTimer().stop(startNanos);
  }
}
