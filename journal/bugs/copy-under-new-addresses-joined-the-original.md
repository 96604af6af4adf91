# A copy of a cluster under new addresses joined the original

`tools2-6`, found by a tester of the operator's commands.

**Symptom.** The directories of a stopped cluster were copied, and every port in the copy's `cluster.yaml` was changed. Writes sent to the copy committed in the original, and a node
of the original was displaced. With `replicas: 1` the original lost the row half of its own commits.

**Cause.** A node listens on the address in its file, but dials and advertises those in the stored metadata. Nothing compared the two, except for data of 0.1.0.

**Fix.** `AddressCheck` refuses the start if the file gives a stored member another `host` or `peer_port`. A node without stored metadata halts when it first receives metadata
that has it at another address, before it acts on that. Texts are compared, so a name may resolve to another machine. Removed nodes, and members that the file lacks, are exempt.
Letting the file override the metadata was rejected: the copy would still dial members that its file lacks, and share the original's external databases.

**Test.** `ChangedAddressTest`.

**Cost.** A file whose addresses were edited without effect, or a single node whose ports were changed, must return to the stored addresses, which the error names.

A copy under an unchanged file is refused by [the address probe](../copied-nodes.md).
