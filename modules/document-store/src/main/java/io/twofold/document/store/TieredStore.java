package io.twofold.document.store;

/** A {@link DocumentStore} whose bodies can move to the cold tier. */
public interface TieredStore {
  ColdHeads getColdHeads();
}
