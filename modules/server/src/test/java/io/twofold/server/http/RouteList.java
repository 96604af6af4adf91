package io.twofold.server.http;

import java.util.List;

/** Shows the routes to the tests of other packages. */
public final class RouteList {
  private RouteList() {}

  public static List<String> listRoutes() {
    return new Routes(null, null, null, null).listRoutes();
  }
}
