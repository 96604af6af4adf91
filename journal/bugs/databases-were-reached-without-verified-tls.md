# Databases on other machines were reached without verified TLS

Found by reading the defaults.

**How it showed.** A URL without TLS options used `sslmode=prefer` for PostgreSQL, which verifies nothing and falls back to plain text. MongoDB got plain text.

**Cause.** Those are the drivers' defaults.

**Fix.** A host that is not loopback gets verified TLS unless its URL chooses, and a failed handshake names the options. The rule asks no resolver, like that for the nodes' own connections.
A MongoDB member on loopback can name members elsewhere, so without TLS or `tls=false` the driver gets only this machine's addresses.

**Tests.** `PostgresUrlTest` and `MongoTlsTest` check the derived options. `DatabaseTlsTest` uses servers on loopback.

**Cost.** A URL that relied on plain text or on an unverified certificate needs an option before the upgrade.
