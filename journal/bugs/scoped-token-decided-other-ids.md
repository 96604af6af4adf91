# A scoped token decided other applications' ids

Entry: `clients6-9`. Found by a tester of the clients.

**Symptom.** A token for `telemetry` committed an empty transaction under `billing/invoice-3`. The billing application then got COMMITTED from `begin`, without its writes.

**Cause.** A scope covered only stores, and an outcome records no owner.

**Fix.** A newly issued scoped token is limited to prefixes of ids, by default its name and a slash (R152). That covers transactions, handles, resolves and lookups. Stored ids keep their names. A token of an earlier release has no prefix: it cannot use those of other scopes, and the status names it until the operator gives it one. **Until then** it can still decide the ids of other tokens without a prefix.

**Tests.** `TokenIsolationTest.scopedTokenCannotUseAnotherTokensIds`, for both kinds of token; `tokenWithoutAPrefixCannotCommitTheIdOfATokenWithoutAScope` is expected to fail. `AuthorizationTableTest` calls every route and RPC with every kind of token, and fails for one without a row. `TokenScopeTest` now removes its token's prefix, so that its checks still reach the outcomes of others.

**Cost.** An application with a new scoped token must prefix its ids, so a bare UUIDv7 needs a prefix and `@TIME`. Nodes of 0.6.0 ignore prefixes.
