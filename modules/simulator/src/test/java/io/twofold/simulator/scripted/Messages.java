package io.twofold.simulator.scripted;

import io.twofold.model.ShardId;
import io.twofold.replication.Endpoint;
import io.twofold.runtime.ByteReader;
import io.twofold.simulation.Envelope;
import io.twofold.simulator.Host;
import io.twofold.snapshot.cut.ShardRequest;
import io.twofold.transaction.ParticipantRequest;
import io.twofold.transaction.ParticipantResponse;
import java.util.function.Predicate;

/** Filters for the messages that a script holds, drops or records. */
final class Messages {
  private Messages() {}

  static Predicate<Envelope> matchEndpoint(Endpoint endpoint, ShardId shard) {
    return envelope -> envelope.address() == endpoint.getAddress(shard);
  }

  static Predicate<Envelope> matchRequests(
      Class<? extends ParticipantRequest> type, ShardId participant) {
    return matchEndpoint(Endpoint.PARTICIPANT, participant)
        .and(envelope -> type.isInstance(ParticipantRequest.decode(envelope.openReader())));
  }

  static Predicate<Envelope> matchResponses(
      Class<? extends ParticipantResponse> type, ShardId participant) {
    return matchEndpoint(Endpoint.COORDINATOR, ScriptedCluster.COORDINATOR)
        .and(
            envelope -> {
              ParticipantResponse response = ParticipantResponse.decode(envelope.openReader());
              return type.isInstance(response) && response.participant().equals(participant);
            });
  }

  static Predicate<Envelope> matchViewRequests(ShardRequest.Kind kind, ShardId shard) {
    return matchEndpoint(Endpoint.BACKUP, shard)
        .and(envelope -> decodeViewRequest(envelope).kind() == kind);
  }

  static ShardRequest decodeViewRequest(Envelope envelope) {
    ByteReader reader = envelope.openReader();
    // Skips the response address and the call id.
    reader.readVarint();
    reader.readLong();
    return ShardRequest.decode(reader);
  }

  static Predicate<Envelope> matchSender(Host host) {
    return envelope -> envelope.senderNodeId() == host.id();
  }

  static Predicate<Envelope> matchReceiver(Host host) {
    return envelope -> envelope.receiverNodeId() == host.id();
  }
}
