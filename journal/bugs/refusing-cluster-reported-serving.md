# A cluster that refused every transaction reported that it served

Entry: `operator8-7`. Found by a tester of the operator's tools.

**Symptom.** After its archive had shown a loss, `/health` said `"serving": true`, TwofoldShardNotServing stayed silent, and `cluster wait` spoke of a replica that was behind.

**Cause.** Those looked only at each shard's leader and database. The refusal came with the fix of `transfer6-11`. A salvaged cluster had the same fault.

**Fix.** Both states make `serving` false, and count every shard as not serving. `cluster wait` names the loss.

**Tests.** `OutageSignalTest`.

**Cost.** None.
