package io.twofold.topology.migration;

import io.twofold.replication.Endpoint;

/** Release 0.7.0 sends to these addresses, so no handler may use them while it can be a peer. */
final class RetiredAddresses {
  static final int LOSS_NOTICE_ADDRESS = Endpoint.FIRST_NODE_ADDRESS + 12;
  static final int WATERMARK_ADDRESS = Endpoint.FIRST_NODE_ADDRESS + 40;

  private RetiredAddresses() {}
}
