package io.twofold.configuration.credentials;

import io.twofold.configuration.CommandException;
import io.twofold.runtime.system.NodeCertificate;
import io.twofold.storage.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.List;

/**
 * Replaces a cluster's authority in three steps, between which the operator distributes the files.
 * Nodes that are at most one step apart accept each other. Each step can be repeated after a crash.
 */
public record AuthorityRotation(CredentialDirectory credentials) {
  /** Adds a new authority to {@code ca.pem}. The old one still signs. */
  public void addAuthority(String clusterId) throws IOException, GeneralSecurityException {
    if (NodeCertificate.readCertificates(credentials.getCaFile()).size() > 1) {
      throw new CommandException(
          credentials.getCaFile()
              + " has two authorities already; go on with the steps 'switch' and 'retire'");
    }
    String current = Files.readString(credentials.getCaFile()).strip() + "\n";
    CertificateAuthority next = CertificateAuthority.create(clusterId);
    SecretFiles.write(getNextKeyFile(), next.formatKey(), SecretFiles.OWNER_ONLY);
    SecretFiles.write(
        credentials.getCaFile(), current + next.formatCertificate(), SecretFiles.PUBLIC);
  }

  /** Makes the new authority sign, and reissues each node's certificate for the same hosts. */
  public void switchAuthority() throws IOException, GeneralSecurityException {
    requireTwoAuthorities();
    if (Files.exists(getNextKeyFile())) {
      Files.move(getNextKeyFile(), credentials.getCaKeyFile(), StandardCopyOption.ATOMIC_MOVE);
      Directories.sync(credentials.getCaKeyFile().resolveSibling("."));
    }
    for (Path file : listNodeFiles()) {
      X509Certificate old = NodeCertificate.readCertificate(file);
      credentials.issueNodeCertificate(
          NodeCertificate.getNodeName(old.getSubjectX500Principal()),
          CredentialDirectory.listHosts(old));
    }
  }

  /** Removes the old authority from {@code ca.pem}. */
  public void retireAuthority() throws IOException, GeneralSecurityException {
    X509Certificate newest = requireTwoAuthorities().getLast();
    boolean isSwitched = !Files.exists(getNextKeyFile());
    for (Path file : listNodeFiles()) {
      isSwitched &= NodeCertificate.isSignedBy(NodeCertificate.readCertificate(file), newest);
    }
    if (!isSwitched) {
      throw new CommandException("the old authority is still in use; run the step 'switch' first");
    }
    SecretFiles.write(
        credentials.getCaFile(),
        credentials.loadAuthority().formatCertificate(),
        SecretFiles.PUBLIC);
  }

  private List<X509Certificate> requireTwoAuthorities() throws IOException {
    List<X509Certificate> authorities = NodeCertificate.readCertificates(credentials.getCaFile());
    if (authorities.size() < 2) {
      throw new CommandException(
          credentials.getCaFile() + " has only one authority; run the step 'add' first");
    }
    return authorities;
  }

  private List<Path> listNodeFiles() throws IOException {
    return Directories.list(credentials.directory().resolve("nodes")).stream()
        .filter(file -> file.toString().endsWith(".pem"))
        .toList();
  }

  private Path getNextKeyFile() {
    return credentials.getCaKeyFile().resolveSibling("next-ca-key.pem");
  }
}
