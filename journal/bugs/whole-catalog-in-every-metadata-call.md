# Every metadata call carried the whole catalog

`tools2-4` and `tools2-8`, found by a tester of the operator's commands.

**How it showed.** With 3.75 MB of schemas on links of 100 Mbit/s, a restarted node fetched the metadata for ever and saturated the leader's uplink.
With 1 MB, 175 of 200 simultaneous repeats of a creation failed on loopback.

**Cause.** Each response, proposal and copy held the catalog, and each update began with its own read. A response that took over 300 ms was discarded, and the request sent again.

**Fix.** A request names the catalogs that its sender has by version and checksum, and `MetadataCodec` omits those. Updates start from the shared read.
`MetadataClient` accepts a late response, and doubles its resend delay up to 1.2 s. `MetadataExchange` does not send a catalog again while it may be on its way.

**Tests.** `LargeCatalogTest`. The script of `tools2-4` had stopped failing before this fix, while a late response was still discarded.

**Cost.** After lost messages, a call to an unchanged leader can wait 1.2 s for its resend, and a proposal another 0.5 s for each MB of schemas. The metadata shard's log still holds the whole catalog for each change.
