package io.twofold.configuration.credentials;

import io.grpc.util.CertificateUtils;
import io.twofold.runtime.system.NodeCertificate;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.security.interfaces.RSAKey;

/** Checks that {@code nodeFile} holds the certificate of {@code nodeName}, and its key. */
record NodeFileValidator(Path nodeFile, String nodeName) implements NodeCertificate.Validator {
  @Override
  public void validateCertificate(X509Certificate certificate) throws IOException {
    String subjectName = NodeCertificate.getNodeName(certificate.getSubjectX500Principal());
    if (!subjectName.equals(nodeName)) {
      throw new IOException(
          "%s was issued to node %s, not to %s".formatted(nodeFile, subjectName, nodeName));
    }
    if (!hasMatchingKey(certificate)) {
      throw new IOException("the private key in " + nodeFile + " does not match its certificate");
    }
  }

  private boolean hasMatchingKey(X509Certificate certificate) throws IOException {
    try (InputStream input = Files.newInputStream(nodeFile)) {
      return isKeyOf(certificate, CertificateUtils.getPrivateKey(input));
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot use the private key in " + nodeFile + ": " + e.getMessage(), e);
    }
  }

  static boolean isKeyOf(X509Certificate certificate, PrivateKey key)
      throws GeneralSecurityException {
    Signature signature =
        Signature.getInstance(key instanceof RSAKey ? "SHA256withRSA" : "SHA256withECDSA");
    signature.initSign(key);
    byte[] signatureBytes = signature.sign();
    signature.initVerify(certificate.getPublicKey());
    return signature.verify(signatureBytes);
  }
}
