package io.twofold.cli;

import io.twofold.client.ClientBuilder;
import io.twofold.client.TwofoldClient;
import io.twofold.configuration.CommandException;
import io.twofold.configuration.credentials.SecretFiles;
import io.twofold.localcluster.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options {@code --dir} and {@code --connect}, of which one names a running cluster. */
public final class ClusterOption {
  @Option(names = "--dir", paramLabel = "D", description = "The directory of a local cluster.")
  private @Nullable Path directory;

  @Option(
      names = "--connect",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "The gRPC addresses of one or more coordinator nodes.")
  private List<String> addresses = new ArrayList<>();

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      defaultValue = "${env:TWOFOLD_CA_FILE}",
      description = "For --connect: the cluster's ca.pem. Default: $TWOFOLD_CA_FILE.")
  private @Nullable Path caFile;

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      defaultValue = "${env:TWOFOLD_TOKEN_FILE}",
      description = "For --connect: a file with a token. Default: $TWOFOLD_TOKEN_FILE.")
  private @Nullable Path tokenFile;

  public boolean isGiven() {
    return directory != null || !addresses.isEmpty();
  }

  /** Returns the cluster that {@code --dir} names, if that option is given. */
  public Optional<LocalCluster> findLocalCluster() {
    return Optional.ofNullable(directory).map(LocalCluster::open);
  }

  /** Connects to the named cluster. The caller closes the client. */
  public TwofoldClient connect() {
    return createBuilder().connect();
  }

  /** Returns a builder with the addresses and credentials of the named cluster. */
  public ClientBuilder createBuilder() {
    if ((directory == null) == addresses.isEmpty()) {
      throw new CommandException("name the cluster with either --dir or --connect");
    }
    return findLocalCluster()
        .map(LocalCluster::createClientBuilder)
        .orElseGet(() -> createBuilderFor(addresses));
  }

  /** Connects to {@code grpcAddresses} with the credentials that {@link #connect} uses. */
  TwofoldClient connectToAddresses(List<String> grpcAddresses) {
    return createBuilderFor(grpcAddresses).connect();
  }

  private ClientBuilder createBuilderFor(List<String> grpcAddresses) {
    ClientBuilder builder = TwofoldClient.builder(grpcAddresses);
    if (directory != null) {
      return builder;
    }
    if (caFile != null) {
      builder.caFile(caFile);
    }
    if (tokenFile != null) {
      try {
        builder.token(SecretFiles.read(tokenFile));
      } catch (IOException e) {
        throw new UncheckedIOException("cannot read the token", e);
      }
    }
    return builder;
  }
}
