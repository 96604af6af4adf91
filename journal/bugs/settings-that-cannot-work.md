# Settings that cannot work were accepted

Entry: `leads-8`. Found by a tester of leads.

**Symptom.** With `log_retention_size`, `max_running_transactions`, `max_queued_requests` or `participant_attempt_limit` at 0, `/health` was 200 and every write got OVERLOADED.

**Cause.** A setting had a syntax but no range.

**Search.** Each size, duration and limit was tried at 0 and at its largest value on three real nodes, with a write, a snapshot, a put of 2 MB and an emptied replica.
`disk_reserve` was tried only at 0, and `buffer_budget` only at its largest value. These failed too:

| Value | Effect |
|---|---|
| `batch_interval_us` or `network_interval_us` 999999999, `frames_per_second` 0 or 1 | Not healthy after 30 s |
| `catch_up_rate` 0B, or 999999999GiB, which overflowed; `heartbeat_interval` 999999999d | The emptied replica had not caught up after 30 s |
| `backup_hold_timeout` 0ms | No snapshot opened |
| `snapshot_write_limit` 0B | The first write ended the snapshot |

**Fix.** Each of these has a range, and so has `election_timeout`, whose largest value would delay a failover by over an hour.
The node stops with the key and the limit. Values that worked, such as an empty cache, stay valid.

**Test.** `SettingRangeTest`.

**Cost.** A file with a value outside its range must be corrected before the upgrade.
