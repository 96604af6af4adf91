package io.twofold.mongodb;

import com.mongodb.ConnectionString;
import com.mongodb.MongoClientSettings;
import com.mongodb.MongoSocketWriteException;
import com.mongodb.ServerAddress;
import com.mongodb.connection.ServerDescription;
import io.twofold.runtime.process.Hosts;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.net.UnknownHostException;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;

/**
 * The TLS of a URL that has no option {@code tls}: verified, unless the server is on this machine.
 */
final class MongoTls {
  static final String REMEDY =
      "a server on another machine needs verified TLS: add tlsCAFile=FILE to the URL, or tls=false for plain text";

  private MongoTls() {}

  static void applyDefault(ConnectionString url, MongoClientSettings.Builder settings) {
    if (Stream.concat(
            url.getHosts().stream().map(host -> new ServerAddress(host).getHost()),
            Stream.ofNullable(url.getProxyHost()))
        .allMatch(Hosts::isLoopback)) {
      settings.inetAddressResolver(MongoTls::resolveOwnHost);
    } else {
      settings.applyToSslSettings(ssl -> ssl.enabled(true));
    }
  }

  /** A server without TLS closes the connection during the handshake. */
  static boolean hasHandshakeFailed(ServerDescription server) {
    Throwable failure = server.getException();
    return failure instanceof MongoSocketWriteException
        || (failure != null && failure.getCause() instanceof SSLException);
  }

  /** A member on loopback can name members on other machines, to which the driver then connects. */
  private static List<InetAddress> resolveOwnHost(String host) throws UnknownHostException {
    List<InetAddress> addresses =
        Stream.of(InetAddress.getAllByName(host)).filter(MongoTls::isOwnAddress).toList();
    if (addresses.isEmpty()) {
      throw new UnknownHostException(host + ": " + REMEDY);
    }
    return addresses;
  }

  private static boolean isOwnAddress(InetAddress address) {
    try {
      return address.isLoopbackAddress() || NetworkInterface.getByInetAddress(address) != null;
    } catch (SocketException _) {
      return false;
    }
  }
}
