package io.twofold.cli;

import io.twofold.client.TwofoldClient;
import io.twofold.model.TransactionService;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;

/** The further clients that a workload opens, which are closed together. */
final class BenchmarkClients implements AutoCloseable {
  private final Supplier<TwofoldClient> connector;
  private final List<TwofoldClient> clients = new CopyOnWriteArrayList<>();

  BenchmarkClients(Supplier<TwofoldClient> connector) {
    this.connector = connector;
  }

  TransactionService openClient() {
    TwofoldClient client = connector.get();
    clients.add(client);
    return client;
  }

  long countResentRequests() {
    return clients.stream().mapToLong(client -> client.getStatistics().retriedRequests()).sum();
  }

  @Override
  public void close() {
    clients.forEach(TwofoldClient::close);
  }
}
