package io.twofold.server.http;

import static java.util.Objects.requireNonNull;

import io.netty.handler.codec.http.QueryStringDecoder;
import io.twofold.model.Catalog;
import io.twofold.model.ChangeToken;
import io.twofold.model.ErrorCode;
import io.twofold.model.SchemaChange;
import io.twofold.model.TwofoldException;
import io.twofold.runtime.RequestMemory;
import io.twofold.server.access.GuardedServices;
import io.twofold.server.access.Session;
import io.twofold.server.json.JsonInput;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A request as its route sees it.
 *
 * @param name the path segment that the route's {@code *} matched, or empty
 */
record HttpCall(
    GuardedServices services,
    @Nullable String authorization,
    @Nullable String traceParent,
    String address,
    QueryStringDecoder uri,
    String name,
    byte[] body,
    RequestMemory memory) {
  /** Authenticates the caller, or throws {@link TwofoldException}. */
  Session openSession() {
    return services.openSession(authorization, traceParent, address, memory);
  }

  /** Parses the body as JSON whatever its content type, so that plain {@code curl -d} works. */
  boolean hasBody() {
    return body.length > 0;
  }

  JsonInput parseBody() {
    return JsonInput.parse("the request body", body);
  }

  /** Applies a change under the optional query parameter {@code change_token}. */
  CompletableFuture<Catalog> changeSchema(SchemaChange change) {
    return openSession().changeSchema(change, findChangeToken());
  }

  @Nullable ChangeToken findChangeToken() {
    return uri.parameters().isEmpty()
        ? null
        : ChangeToken.parse(getParameters("change_token").getFirst());
  }

  String getLastSegment() {
    return uri.path().substring(uri.path().lastIndexOf('/') + 1);
  }

  boolean hasParameter(String parameterName) {
    return uri.parameters().containsKey(parameterName);
  }

  /** Returns the values of {@code names}, which must be the only query parameters, once each. */
  List<String> getParameters(String... names) {
    Map<String, List<String>> parameters = uri.parameters();
    if (!parameters.keySet().equals(Set.of(names))
        || parameters.values().stream().anyMatch(values -> values.size() != 1)) {
      throw TwofoldException.invalid(
          ErrorCode.MALFORMED,
          "expected the query parameters " + List.of(names) + " once each, got " + parameters);
    }
    return Arrays.stream(names).map(key -> requireNonNull(parameters.get(key)).getFirst()).toList();
  }
}
