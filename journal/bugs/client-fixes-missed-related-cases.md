# The client's fixes missed related cases

A tester of the fixes for [connectivity](java-client-cannot-reach-a-healthy-cluster.md) and for
[closes, resends and leases](closes-resends-and-leases-differ-from-their-documentation.md) found these. The first two are regressions that were never released.

| Name | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| `recheck-client-7` | `backup` failed if its first address was a removed node that still ran. | A failed try advanced from the address that the refresher had just chosen, back to the removed node. | It advances only if the failed address is still current. | `UnaryCallerTest` |
| `recheck-client-3` | With `resend(false)`, a schema change was UNKNOWN after 2 s. | The only try had the short timeout of a first try. | It gets the whole timeout. | `SchemaChangeOptionsTest` |
| `recheck-client-4` | Steps with malformed fields or 10,001 operations did not restart the lease. | They were refused before they were bound. | The gateway reads the handle of a request that it cannot open. For JSON that it cannot decode, the HTTP server submits an empty step 0, which the gateway refuses after the renewal. | `MalformedStepTest`, `LeaseRenewalTest` |
| `recheck-client-5` | A host with an underscore was rejected with the JVM's trust store, as "General OpenSslEngine problem". | `ExactHostVerifier` applied only with `caFile`. | It applies to both. Errors give the reason for a rejected certificate. | `ExactHostVerifierTest` |
| `recheck-client-6` | Locks and snapshots stayed if an interrupted thread closed them, and then the client. | The client's `close` discarded the submitted requests. | It waits for them. | `HandleCloseTest` |
| | `init --hosts ::1` failed. | The derived node name `--1` starts with a hyphen. | The name is `0--1`. | `InitNodeNamesTest` |

The first fix of the leases changed only the HTTP server, and missed the step with too many operations.

**Cost.** `TwofoldClient.close` takes up to 1 s if such a request is unanswered.
