package io.twofold.bench.neighbor;

import com.google.protobuf.ByteString;
import io.twofold.api.v1.Proto;
import io.twofold.bench.interfaces.UnaryGrpcCaller;
import io.twofold.model.ClusterStatus;
import io.twofold.model.Reply;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Many connections each put a document near the size limit. They use unary gRPC with one shared
 * body, because a copy for each would lengthen the generator's collector pauses.
 */
public final class LargePuts implements Neighbor {
  private static final int CLIENT_COUNT = 50;
  private static final int DOCUMENT_BYTES = 15 << 20;
  private static final String ELEMENT = "{\"speed\":41,\"note\":\"" + "x".repeat(80) + "\"},";
  private static final int PAUSE_MS = 100;

  @Override
  public void load(NeighborRun run) {
    run.createCollection();
  }

  @Override
  public Map<String, Object> measure(NeighborRun run) {
    String json = "[" + ELEMENT.repeat(run.scale(DOCUMENT_BYTES) / ELEMENT.length()) + "0]";
    ByteString body = ByteString.copyFromUtf8(json);
    List<ClusterStatus.NodeStatus> nodes = run.benchmark.listCoordinatorNodes();
    List<UnaryGrpcCaller> clients =
        IntStream.range(0, run.scale(CLIENT_COUNT))
            .mapToObj(index -> new UnaryGrpcCaller(nodes.get(index % nodes.size())))
            .toList();
    Set<String> writtenKeys = ConcurrentHashMap.newKeySet();
    try {
      Map<String, Object> figures =
          run.callInClosedLoop(
              clients.size(),
              PAUSE_MS,
              index -> {
                String key = Integer.toString(index);
                Proto.TransactRequest.Builder request =
                    Proto.TransactRequest.newBuilder().setId(run.createId());
                request
                    .addOperationsBuilder()
                    .setDocumentPut(
                        Proto.DocumentWrite.newBuilder()
                            .setCollection(run.storeName)
                            .setKey(key)
                            .setJsonBytes(body));
                Reply reply = clients.get(index).transact(request.build());
                if (reply.isCommitted()) {
                  writtenKeys.add(key);
                }
                return reply;
              });
      writtenKeys.forEach(
          key ->
              run.check(
                  run.readDocument(key, "").equals(json), "large document " + key + " differs"));
      return figures;
    } finally {
      clients.forEach(UnaryGrpcCaller::close);
    }
  }
}
