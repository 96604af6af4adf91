# A scoped token decided other applications' ids

Entry: `clients6-9`. Found by a tester of the clients.

**Symptom.** A token for `telemetry` committed an empty transaction under `billing/invoice-3`. The billing application then got COMMITTED from `begin`, without its writes.

**Cause.** A scope covered only stores, and an outcome records no owner.

**Fix.** A newly issued scoped token is limited to prefixes of ids, by default its name and a slash (R152). That covers transactions, handles, resolves and lookups. Stored ids keep their names. A token of an earlier release has no prefix. Until the finalization it keeps its ids outside those of other scopes, as it does on a node of 0.6.0. `cluster finalize` is refused until the operator has listed its prefixes, and at version 7 a token without any has no id.

**What failed.** The first fix only named such a token in the status, so it could still decide the ids of tokens without a scope for ever. Storing the owner in each outcome was considered: it would make the resend through a token's replacement conflict.

**Tests.** `TokenIsolationTest.scopedTokenCannotUseAnotherTokensIds`, for both kinds of token; `tokenWithoutAPrefixCannotCommitTheIdOfATokenWithoutAScope`; `TokenUpgradeTest`. `AuthorizationTableTest` calls every route and RPC with every kind of token, and fails for one without a row. `TokenScopeTest` gives its token every letter as a prefix, so that its checks still reach the outcomes of others.

**Cost.** An application with a new scoped token must prefix its ids, so a bare UUIDv7 needs a prefix and `@TIME`. An older scoped token needs an upgrade step. Nodes of 0.6.0 ignore prefixes.
