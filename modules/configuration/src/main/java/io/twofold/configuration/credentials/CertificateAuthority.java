package io.twofold.configuration.credentials;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;
import org.jspecify.annotations.Nullable;

/** A cluster's own authority, which signs P-256 certificates for its nodes and for nobody else. */
public final class CertificateAuthority {
  private static final Duration AUTHORITY_LIFETIME = Duration.ofDays(20 * 365);
  private static final Duration NODE_LIFETIME = Duration.ofDays(5 * 365);
  private static final Duration CLOCK_SKEW_ALLOWANCE = Duration.ofDays(1);
  private static final SecureRandom RANDOM = new SecureRandom();

  private final X509CertificateHolder certificate;
  private final PrivateKey key;

  private CertificateAuthority(X509CertificateHolder certificate, PrivateKey key) {
    this.certificate = certificate;
    this.key = key;
  }

  public static CertificateAuthority create(String clusterId)
      throws IOException, GeneralSecurityException {
    KeyPair keys = generateKeys();
    // A gRPC client keeps only one authority of each name, and needs two during a rotation.
    X500Name name = formatName(clusterId + " " + Integer.toHexString(RANDOM.nextInt()));
    X509v3CertificateBuilder builder =
        beginCertificate(name, name, keys, AUTHORITY_LIFETIME)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    return new CertificateAuthority(sign(builder, keys.getPrivate()), keys.getPrivate());
  }

  /** Returns the one of {@code certificates} to which the key belongs. */
  static CertificateAuthority parse(List<X509Certificate> certificates, String keyPem)
      throws IOException, GeneralSecurityException {
    if (parsePem(keyPem) instanceof PrivateKeyInfo keyInfo) {
      PrivateKey key = new JcaPEMKeyConverter().getPrivateKey(keyInfo);
      for (X509Certificate certificate : certificates) {
        if (NodeFileValidator.isKeyOf(certificate, key)) {
          return new CertificateAuthority(new X509CertificateHolder(certificate.getEncoded()), key);
        }
      }
    }
    throw new IOException("expected the PEM PKCS #8 key of an authority in ca.pem");
  }

  public String formatCertificate() throws IOException {
    return formatPem("CERTIFICATE", certificate.getEncoded());
  }

  String formatKey() throws IOException {
    return formatPem("PRIVATE KEY", key.getEncoded());
  }

  /** Returns a new certificate, valid for each of {@code hosts}, followed by its key. */
  public String issueNodePem(String nodeName, List<String> hosts)
      throws IOException, GeneralSecurityException {
    KeyPair keys = generateKeys();
    GeneralName[] names =
        hosts.stream()
            // Clients compare an absolute name without its trailing dot.
            .map(host -> host.replaceFirst("\\.$", ""))
            .distinct()
            .map(CertificateAuthority::toGeneralName)
            .toArray(GeneralName[]::new);
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    X509v3CertificateBuilder builder =
        beginCertificate(certificate.getSubject(), formatName(nodeName), keys, NODE_LIFETIME)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(certificate));
    return formatPem("CERTIFICATE", sign(builder, key).getEncoded())
        + formatPem("PRIVATE KEY", keys.getPrivate().getEncoded());
  }

  private static GeneralName toGeneralName(String host) {
    boolean isAddress = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
    return new GeneralName(isAddress ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  private static X509v3CertificateBuilder beginCertificate(
      X500Name issuer, X500Name subject, KeyPair keys, Duration lifetime)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(127, RANDOM),
            Date.from(now.minus(CLOCK_SKEW_ALLOWANCE)),
            Date.from(now.plus(lifetime)),
            subject,
            keys.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
  }

  private static X509CertificateHolder sign(X509v3CertificateBuilder builder, PrivateKey signingKey)
      throws GeneralSecurityException {
    try {
      return builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signingKey));
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException("cannot sign with the authority's key", e);
    }
  }

  private static KeyPair generateKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
    return generator.generateKeyPair();
  }

  private static X500Name formatName(String commonName) {
    return new X500NameBuilder()
        .addRDN(BCStyle.O, "Twofold")
        .addRDN(BCStyle.CN, commonName)
        .build();
  }

  private static @Nullable Object parsePem(String text) throws IOException {
    try (PEMParser parser = new PEMParser(new StringReader(text))) {
      return parser.readObject();
    }
  }

  private static String formatPem(String type, byte[] content) throws IOException {
    StringWriter text = new StringWriter();
    try (PemWriter writer = new PemWriter(text)) {
      writer.writeObject(new PemObject(type, content));
    }
    return text.toString();
  }
}
