# Transactions on absent documents made no progress

**Open. Found by** the simulator, when the restore checks' transfers still named three absent documents.

**Symptom.** With that workload put back, 3 of 900 seeds time out. Each has `document_participant_placement=coordinator` and a lowered `absent_version_count`, and its transfers queue for one absent document that all of them delete.

**Suspected cause.** A transfer reads its absent journal and then waits for that document. Each abort removes intents, which raises the version of all absent keys once more are remembered than the limit allows. So the waiting transfers fail in turn. At the limit of 48,000, a queue would need about that many intents.

**What failed.** `AbsentDocumentsTest` scripts such a queue at a limit of 1, and passes. So the cause is not confirmed, and the workload stays as it is.
