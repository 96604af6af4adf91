package io.twofold.client;

import io.grpc.ChannelCredentials;
import io.grpc.TlsChannelCredentials;
import io.grpc.util.AdvancedTlsX509TrustManager;
import io.grpc.util.CertificateUtils;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import javax.net.ssl.SSLEngine;

/** Matches a certificate with a host that the JDK's check rejects, as for an underscore. */
record ExactHostVerifier(String host)
    implements AdvancedTlsX509TrustManager.SslSocketAndEnginePeerVerifier {
  private static final int DNS_NAME_TYPE = 2;

  /**
   * Returns credentials that trust the same authority, and require {@code host} among a
   * certificate's DNS names. Credentials without TLS are returned unchanged.
   */
  static ChannelCredentials createCredentials(ChannelCredentials credentials, String host) {
    if (!(credentials instanceof TlsChannelCredentials tls)) {
      return credentials;
    }
    try {
      AdvancedTlsX509TrustManager trustManager =
          AdvancedTlsX509TrustManager.newBuilder()
              .setVerification(
                  AdvancedTlsX509TrustManager.Verification.CERTIFICATE_ONLY_VERIFICATION)
              .setSslSocketAndEnginePeerVerifier(new ExactHostVerifier(host))
              .build();
      if (tls.getRootCertificates() == null) {
        trustManager.useSystemDefaultTrustCerts();
      } else {
        trustManager.updateTrustCredentials(
            CertificateUtils.getX509Certificates(
                new ByteArrayInputStream(tls.getRootCertificates())));
      }
      return TlsChannelCredentials.newBuilder().trustManager(trustManager).build();
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalArgumentException(
          "caFile or the JVM's trust store has no valid certificate", e);
    }
  }

  @Override
  public void verifyPeerCertificate(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    requireHost(chain[0]);
  }

  @Override
  public void verifyPeerCertificate(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    requireHost(chain[0]);
  }

  private void requireHost(X509Certificate certificate) throws CertificateException {
    Collection<List<?>> names = certificate.getSubjectAlternativeNames();
    if (names == null
        || names.stream()
            .noneMatch(
                name ->
                    name.get(0).equals(DNS_NAME_TYPE)
                        && host.replaceFirst("\\.$", "").equalsIgnoreCase((String) name.get(1)))) {
      throw new CertificateException("the node's certificate lacks the DNS name " + host);
    }
  }
}
