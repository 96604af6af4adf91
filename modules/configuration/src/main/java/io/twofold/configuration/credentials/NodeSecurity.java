package io.twofold.configuration.credentials;

import io.twofold.runtime.process.Hosts;
import io.twofold.runtime.system.NodeCertificate;
import io.twofold.runtime.system.RuntimeSettings;
import io.twofold.server.access.Authenticator;
import io.twofold.topology.ClusterConfig;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How a node protects its ports, and logs in to its databases and its archive.
 *
 * @param credentials null for plain text
 */
public record NodeSecurity(
    @Nullable NodeCredentials credentials, DatabaseUrls databaseUrls, ArchiveStores archiveStores) {
  private static final Logger LOG = LoggerFactory.getLogger(NodeSecurity.class);

  /** Reads a node's credentials, if the configuration or {@code bindHost} calls for them. */
  public static NodeSecurity load(
      Path configFile, ClusterConfig config, String nodeName, String bindHost) throws IOException {
    DatabaseUrls databaseUrls = DatabaseUrls.readBeside(configFile, config.settings());
    if (isEnabled(config, bindHost)) {
      return new NodeSecurity(
          new NodeCredentials(CredentialDirectory.locateBeside(configFile), nodeName),
          databaseUrls,
          new ArchiveStores(configFile));
    }
    if (!Hosts.isLoopback(bindHost)) {
      LOG.warn("security is none: whoever reaches {} can read and change all data", bindHost);
    }
    return new NodeSecurity(null, databaseUrls, new ArchiveStores(configFile));
  }

  public @Nullable NodeCertificate certificate() {
    return credentials == null ? null : credentials.getCertificate();
  }

  public Authenticator authenticator() {
    return credentials == null ? Authenticator.TRUST_ALL : credentials.getAuthenticator();
  }

  /** Returns whether the nodes of a cluster use TLS and tokens when they bind their own hosts. */
  public static boolean isEnabled(ClusterConfig config) {
    return isEnabled(config, "localhost");
  }

  private static boolean isEnabled(ClusterConfig config, String bindHost) {
    return switch (config.settings().get(RuntimeSettings.SECURITY)) {
      case TLS -> true;
      case NONE -> false;
      case AUTO ->
          !Hosts.isLoopback(bindHost)
              || !config.nodes().stream().allMatch(node -> Hosts.isLoopback(node.host()));
    };
  }
}
