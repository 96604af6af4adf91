package io.twofold.runtime.system;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.Principal;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/** A node's TLS identity. Its contexts use BoringSSL and TLS 1.3. Thread-safe. */
public final class NodeCertificate {
  /** A server that keeps its own copy of the certificate and key. */
  public interface Listener {
    void onLoaded(X509Certificate certificate) throws IOException;
  }

  /** Throws for a certificate that the node must not use. */
  public interface Validator {
    void validateCertificate(X509Certificate certificate) throws IOException;
  }

  private record Contents(
      SslContext httpServer,
      SslContext peerServer,
      SslContext peerClient,
      X509Certificate certificate,
      List<X509Certificate> authorities) {}

  private final Path caFile;
  private final Path nodeFile;
  private final Validator validator;
  private final List<Listener> listeners = new CopyOnWriteArrayList<>();
  private volatile Contents contents;

  /**
   * Reads a node's certificate.
   *
   * @param caFile the PEM certificates of the authorities that the node trusts
   * @param nodeFile the node's PEM certificate and private key
   * @param validator runs now and at each reload
   */
  public NodeCertificate(Path caFile, Path nodeFile, Validator validator) throws IOException {
    this.validator = validator;
    this.caFile = caFile;
    this.nodeFile = nodeFile;
    this.contents = readFiles();
  }

  /** Reads the files again. After an exception the old contents stay in use. */
  public void reload() throws IOException {
    Contents next = readFiles();
    requireValid(next);
    contents = next;
    for (Listener listener : listeners) {
      listener.onLoaded(next.certificate);
    }
  }

  /** Throws if the certificate is outside its period of validity, or from an unknown authority. */
  public void requireValid() throws IOException {
    requireValid(contents);
  }

  private void requireValid(Contents checked) throws IOException {
    try {
      if (checked.authorities.stream().noneMatch(ca -> isSignedBy(checked.certificate, ca))) {
        throw new CertificateException("no authority in that file has signed it");
      }
      checked.certificate.checkValidity();
    } catch (GeneralSecurityException e) {
      throw new IOException(
          "%s is not a valid certificate from %s: %s".formatted(nodeFile, caFile, e.getMessage()),
          e);
    }
  }

  /** Calls {@code listener} now and after each reload. */
  public void addListener(Listener listener) throws IOException {
    listeners.add(listener);
    listener.onLoaded(contents.certificate);
  }

  public Path nodeFile() {
    return nodeFile;
  }

  public Instant getExpiryTime() {
    return contents.certificate.getNotAfter().toInstant();
  }

  /** Is false between the steps of a rotation that add an authority and switch to it. */
  public boolean isFromNewestAuthority() {
    Contents current = contents;
    return current.authorities.size() == 1
        || isSignedBy(current.certificate, current.authorities.getLast());
  }

  /**
   * Returns whether one of the present authorities has signed the certificate of an open session.
   */
  boolean isPeerTrusted(SSLSession session) {
    try {
      X509Certificate peer = (X509Certificate) session.getPeerCertificates()[0];
      return contents.authorities.stream().anyMatch(authority -> isSignedBy(peer, authority));
    } catch (SSLPeerUnverifiedException _) {
      return false;
    }
  }

  /** Runs {@code listener} after each reload. */
  void addReloadListener(Runnable listener) {
    listeners.add(_ -> listener.run());
  }

  /** Returns the context of the HTTP port, whose clients prove themselves with tokens. */
  public SslContext getHttpContext() {
    return contents.httpServer;
  }

  SslContext getPeerServerContext() {
    return contents.peerServer;
  }

  SslContext getPeerClientContext() {
    return contents.peerClient;
  }

  /** Returns the name of the node to which the peer's certificate was issued. */
  static String getPeerName(SSLSession session) {
    try {
      return getNodeName(session.getPeerPrincipal());
    } catch (SSLPeerUnverifiedException e) {
      throw new IllegalStateException("the peer has no verified certificate", e);
    }
  }

  /** Returns the name of the node that a certificate's {@code subject} names. */
  public static String getNodeName(Principal subject) {
    try {
      return new LdapName(subject.getName())
          .getRdns().stream()
              .filter(part -> part.getType().equals("CN"))
              .map(part -> part.getValue().toString())
              .findFirst()
              .orElse("");
    } catch (InvalidNameException e) {
      throw new IllegalStateException("the certificate has no valid subject", e);
    }
  }

  /** Returns the first certificate of a PEM file, which a key may follow. */
  public static X509Certificate readCertificate(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
    } catch (CertificateException e) {
      throw new IOException("cannot load " + file + ": " + e.getMessage(), e);
    }
  }

  /** Returns the certificates of a PEM file that has nothing else. */
  public static List<X509Certificate> readCertificates(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
          .map(X509Certificate.class::cast)
          .toList();
    } catch (CertificateException e) {
      throw new IOException("cannot load " + file + ": " + e.getMessage(), e);
    }
  }

  public static boolean isSignedBy(X509Certificate certificate, X509Certificate authority) {
    try {
      certificate.verify(authority.getPublicKey());
      return true;
    } catch (GeneralSecurityException e) {
      return false;
    }
  }

  private Contents readFiles() throws IOException {
    File pem = nodeFile.toFile();
    X509Certificate certificate = readCertificate(nodeFile);
    try {
      validator.validateCertificate(certificate);
      return new Contents(
          build(SslContextBuilder.forServer(pem, pem)),
          build(SslContextBuilder.forServer(pem, pem).clientAuth(ClientAuth.REQUIRE)),
          // All members are trusted alike, and the handshake names the node, not its host.
          build(
              SslContextBuilder.forClient()
                  .keyManager(pem, pem)
                  .endpointIdentificationAlgorithm(null)),
          certificate,
          readCertificates(caFile));
    } catch (IllegalArgumentException e) {
      throw new IOException("cannot load " + nodeFile + ": " + e.getMessage(), e);
    }
  }

  private SslContext build(SslContextBuilder builder) throws SSLException {
    return builder
        .trustManager(caFile.toFile())
        .sslProvider(SslProvider.OPENSSL)
        .protocols("TLSv1.3")
        .build();
  }
}
