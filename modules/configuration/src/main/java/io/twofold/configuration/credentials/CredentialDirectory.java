package io.twofold.configuration.credentials;

import static java.util.Objects.requireNonNull;

import io.twofold.configuration.CommandException;
import io.twofold.model.Catalog;
import io.twofold.model.Priority;
import io.twofold.model.StoreName;
import io.twofold.runtime.process.Waiting;
import io.twofold.runtime.system.NodeCertificate;
import io.twofold.server.access.Permission;
import io.twofold.server.access.TokenAuthenticator;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.NodeConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The credentials beside a configuration file.
 *
 * <ul>
 *   <li>{@code ca.pem}: the authority's certificate, for every node and client
 *   <li>{@code token-hashes}: a {@link TokenRecord} on each line, for every node
 *   <li>{@code token-hashes.lock}: empty, and locked while a token is issued
 *   <li>{@code nodes/NAME.pem}: a certificate and its key, for that node alone
 *   <li>{@code secrets/}: the authority's key and the tokens, for the operator alone
 * </ul>
 */
public record CredentialDirectory(Path directory) {
  private static final Pattern TOKEN_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]{0,63}");
  private static final Pattern ID_PREFIX = Pattern.compile("[!-~]{1,65}");
  private static final List<String> RESERVED_ID_PREFIXES =
      List.of("import/", "twofold-import/", "twofold-expiry/");
  private static final int TOKEN_BYTES = 32;
  private static final Duration LOCK_TIMEOUT = Duration.ofMinutes(1);
  private static final SecureRandom RANDOM = new SecureRandom();

  public static CredentialDirectory locateBeside(Path configFile) {
    return new CredentialDirectory(requireNonNull(configFile.toAbsolutePath().getParent()));
  }

  public Path getCaFile() {
    return directory.resolve("ca.pem");
  }

  public Path getTokenFile(String name) {
    return directory.resolve("secrets").resolve(name + ".token");
  }

  Path getNodeFile(String nodeName) {
    return directory.resolve("nodes").resolve(nodeName + ".pem");
  }

  Path getTokenHashFile() {
    return directory.resolve("token-hashes");
  }

  Path getCaKeyFile() {
    return directory.resolve("secrets").resolve("ca-key.pem");
  }

  /** Creates an authority, a certificate for each node, and a token named after each right. */
  public void create(ClusterConfig config) throws IOException, GeneralSecurityException {
    for (Path file : List.of(getCaFile(), getCaKeyFile(), getTokenHashFile())) {
      if (Files.exists(file)) {
        throw new CommandException(file + " already exists");
      }
    }
    CertificateAuthority authority = CertificateAuthority.create(config.clusterId());
    SecretFiles.write(getCaKeyFile(), authority.formatKey(), SecretFiles.OWNER_ONLY);
    SecretFiles.write(getCaFile(), authority.formatCertificate(), SecretFiles.PUBLIC);
    SecretFiles.write(getTokenHashFile(), "", SecretFiles.OWNER_ONLY);
    for (NodeConfig node : config.nodes()) {
      issueNodeCertificate(node.name(), List.of(node.host()));
    }
    for (Permission right : Permission.values()) {
      issueToken(TokenRecord.formatRight(right), right, List.of(), List.of(), Priority.NORMAL);
    }
  }

  /** Creates or renews a node's certificate, and returns its file. */
  public Path issueNodeCertificate(String nodeName, List<String> hosts)
      throws IOException, GeneralSecurityException {
    CertificateAuthority authority = loadAuthority();
    Path file = getNodeFile(nodeName);
    SecretFiles.write(file, authority.issueNodePem(nodeName, hosts), SecretFiles.OWNER_ONLY);
    return file;
  }

  /** Returns the names in a node's certificate, or none if it has no file here. */
  public List<String> listNodeHosts(String nodeName) throws IOException, GeneralSecurityException {
    Path file = getNodeFile(nodeName);
    return Files.exists(file) ? listHosts(NodeCertificate.readCertificate(file)) : List.of();
  }

  static List<String> listHosts(X509Certificate certificate) throws GeneralSecurityException {
    return certificate.getSubjectAlternativeNames().stream()
        .map(name -> name.get(1).toString())
        .toList();
  }

  CertificateAuthority loadAuthority() throws IOException, GeneralSecurityException {
    return CertificateAuthority.parse(
        NodeCertificate.readCertificates(SecretFiles.requirePresent(getCaFile())),
        SecretFiles.read(getCaKeyFile()));
  }

  /**
   * Creates a token, for all stores if {@code stores} is empty, and returns its file.
   *
   * @param idPrefixes those of the token's transaction ids; empty exactly if {@code stores} is
   */
  public Path issueToken(
      String name,
      Permission right,
      List<StoreName> stores,
      List<String> idPrefixes,
      Priority priority)
      throws IOException {
    if (!TOKEN_NAME.matcher(name).matches()) {
      throw new CommandException(
          "a token's name must match " + TOKEN_NAME + ", got '" + name + "'");
    }
    if (right == Permission.ADMIN && !stores.isEmpty()) {
      throw new CommandException(
          "an admin token can back up all data, so it takes no --tables or --collections");
    }
    stores.forEach(
        store -> Catalog.requireValidName(store.name(), store.isTable() ? "table" : "collection"));
    if (stores.isEmpty() != idPrefixes.isEmpty()) {
      throw new CommandException("--id-prefix needs --tables or --collections");
    }
    idPrefixes.forEach(CredentialDirectory::requireValidIdPrefix);
    Path lockFile =
        SecretFiles.requirePresent(getTokenHashFile()).resolveSibling("token-hashes.lock");
    // A file lock excludes only other processes.
    synchronized (CredentialDirectory.class) {
      try (FileChannel channel =
          FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
        if (!Waiting.waitUntil(LOCK_TIMEOUT, () -> tryLockFile(channel))) {
          throw new CommandException(
              "another command has locked %s for %d s"
                  .formatted(lockFile, LOCK_TIMEOUT.toSeconds()));
        }
        return writeToken(name, right, stores, idPrefixes, priority);
      }
    }
  }

  private static void requireValidIdPrefix(String prefix) {
    if (!ID_PREFIX.matcher(prefix).matches()) {
      throw new CommandException(
          "an id prefix must be 1 to 65 ASCII characters without spaces, got '" + prefix + "'");
    }
    for (String reserved : RESERVED_ID_PREFIXES) {
      if (reserved.startsWith(prefix) || prefix.startsWith(reserved)) {
        throw new CommandException(
            "the id prefix %s overlaps %s, which Twofold uses; give another --id-prefix"
                .formatted(prefix, reserved));
      }
    }
  }

  private static boolean tryLockFile(FileChannel channel) {
    try {
      return channel.tryLock() != null;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot lock token-hashes.lock", e);
    }
  }

  private Path writeToken(
      String name,
      Permission right,
      List<StoreName> stores,
      List<String> idPrefixes,
      Priority priority)
      throws IOException {
    Path file = getTokenFile(name);
    if (Files.exists(file)) {
      throw new CommandException(file + " already exists");
    }
    String hashes = SecretFiles.read(getTokenHashFile());
    byte[] secret = new byte[TOKEN_BYTES];
    RANDOM.nextBytes(secret);
    String token = Base64.getUrlEncoder().withoutPadding().encodeToString(secret);
    String line =
        new TokenRecord(
                right, TokenAuthenticator.hashToken(token), name, stores, idPrefixes, priority)
            .formatLine();
    SecretFiles.write(file, token + "\n", SecretFiles.OWNER_ONLY);
    SecretFiles.write(
        getTokenHashFile(), (hashes + "\n" + line).strip() + "\n", SecretFiles.OWNER_ONLY);
    return file;
  }

  public NodeCertificate loadNodeCertificate(String nodeName) throws IOException {
    Path caFile = SecretFiles.requirePresent(getCaFile());
    Path nodeFile = SecretFiles.requirePrivate(getNodeFile(nodeName));
    return new NodeCertificate(caFile, nodeFile, new NodeFileValidator(nodeFile, nodeName));
  }

  List<TokenRecord> readTokens() throws IOException {
    List<TokenRecord> tokens = new ArrayList<>();
    List<String> lines = Files.readAllLines(SecretFiles.requirePrivate(getTokenHashFile()));
    for (int index = 0; index < lines.size(); index++) {
      TokenRecord token = TokenRecord.parseLine(lines.get(index)).orElse(null);
      if (token != null) {
        tokens.add(token);
      } else if (!lines.get(index).isBlank()) {
        throw new CommandException(
            "line %d of %s is not 'RIGHT SHA256 NAME', with any 'table:NAME' and 'collection:NAME' and then any 'table:ids=PREFIX', unless the right is admin"
                .formatted(index + 1, getTokenHashFile()));
      }
    }
    return tokens;
  }
}
