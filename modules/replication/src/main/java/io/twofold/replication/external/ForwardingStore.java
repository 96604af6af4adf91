package io.twofold.replication.external;

import io.twofold.model.ShardId;
import io.twofold.replication.Dependencies;
import io.twofold.replication.Drainable;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.ShardView;
import io.twofold.replication.ValueCache;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.EventLoop;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A store that passes every call to another, for subclasses that replace some of them. */
public abstract class ForwardingStore implements ReplicatedStore {
  protected final ReplicatedStore delegate;

  protected ForwardingStore(ReplicatedStore delegate) {
    this.delegate = delegate;
  }

  @Override
  public ShardId shard() {
    return delegate.shard();
  }

  @Override
  public void writeAtBatchEnd(Runnable writer) {
    delegate.writeAtBatchEnd(writer);
  }

  @Override
  public void setDrainable(Drainable participant) {
    delegate.setDrainable(participant);
  }

  @Override
  public long term() {
    return delegate.term();
  }

  @Override
  public long getAppliedIndex() {
    return delegate.getAppliedIndex();
  }

  @Override
  public Dependencies getDependencies() {
    return delegate.getDependencies();
  }

  @Override
  public EventLoop loop() {
    return delegate.loop();
  }

  @Override
  public void onClose(Runnable callback) {
    delegate.onClose(callback);
  }

  @Override
  public void put(byte[] key, byte[] value) {
    delegate.put(key, value);
  }

  @Override
  public void putTransient(byte[] key, byte[] value) {
    delegate.putTransient(key, value);
  }

  @Override
  public void deleteTransient(byte[] key) {
    delegate.deleteTransient(key);
  }

  @Override
  public void append(byte[] key, byte[] suffix) {
    delegate.append(key, suffix);
  }

  @Override
  public void delete(byte[] key) {
    delegate.delete(key);
  }

  @Override
  public void deleteRange(byte[] fromKey, byte[] toKey) {
    delegate.deleteRange(fromKey, toKey);
  }

  @Override
  public void excludeFromCache(byte keyspace) {
    delegate.excludeFromCache(keyspace);
  }

  @Override
  public void announceRead(ByteSlice key) {
    delegate.announceRead(key);
  }

  @Override
  public void preloadAnnounced() {
    delegate.preloadAnnounced();
  }

  @Override
  public ValueCache getCache() {
    return delegate.getCache();
  }

  @Override
  public void get(byte[] key, Consumer<byte @Nullable []> callback) {
    delegate.get(key, callback);
  }

  @Override
  public void getLarge(byte[] key, Consumer<byte @Nullable []> callback) {
    delegate.getLarge(key, callback);
  }

  @Override
  public void scan(
      byte[] fromKey, byte[] toKey, int maxCount, int maxBytes, Consumer<List<Entry>> callback) {
    delegate.scan(fromKey, toKey, maxCount, maxBytes, callback);
  }

  @Override
  public void scanReverse(
      byte[] fromKey, byte[] toKey, int maxCount, int maxBytes, Consumer<List<Entry>> callback) {
    delegate.scanReverse(fromKey, toKey, maxCount, maxBytes, callback);
  }

  @Override
  public void whenDurable(Runnable callback) {
    delegate.whenDurable(callback);
  }

  @Override
  public void confirmLeadership(Runnable callback) {
    delegate.confirmLeadership(callback);
  }

  @Override
  public void confirmTerm(Runnable callback) {
    delegate.confirmTerm(callback);
  }

  @Override
  public ShardView openView() {
    return delegate.openView();
  }

  @Override
  public boolean hasWriteBacklog() {
    return delegate.hasWriteBacklog();
  }

  @Override
  public boolean isCongested() {
    return delegate.isCongested();
  }

  @Override
  public void requestRepair(String cause) {
    delegate.requestRepair(cause);
  }
}
