# Leads on ordinary operation

| Lead | State |
|---|---|
| The systemd unit makes an archive's directory read-only. | [Fixed](../bugs/systemd-unit-made-the-archive-read-only.md) |
| `--dir` calls a running cluster from `init` stopped. | [Fixed](../bugs/running-cluster-was-called-stopped.md) |
| A removed node floods its log under TLS. | [Fixed](../bugs/removed-node-flooded-its-log-under-tls.md) |
| `cluster add --wait` does not return while the replaced machine is dead. | No bug, by reading: the dead replicas stay until their node is removed or `dead_node_timeout` passes. The manual now omits that `--wait`. |
| A salvaged cluster reports that it serves. | [Fixed](../bugs/refusing-cluster-reported-serving.md) |
| A node starts with an expired or foreign certificate. | [Fixed](../bugs/node-started-with-an-invalid-certificate.md) |
| A rotation of the authority skips a certificate that was moved away. | [Fixed](../bugs/rotation-skipped-a-moved-certificate-silently.md) |
| A host with a trailing dot gets an unusable certificate. | [Fixed](../bugs/certificate-kept-a-trailing-dot.md) |
| An isolated, full node raises a critical alert. | [Fixed](../bugs/isolated-full-node-raised-a-critical-alert.md) |
| Two pages write `cluster wait` without `--connect`. | No bug: their prose names the command, and the block to copy has the option. |
