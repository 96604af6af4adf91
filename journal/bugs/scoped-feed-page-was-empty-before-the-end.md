# With a scoped token, `feed tail --no-follow` omitted commits

Entry: `clients6-4`. Found by a tester of the clients.

**Symptom.** After 11,000 commits outside the scope and five within it, the command printed nothing and exited with 0.

**Cause.** The node filtered a full page after it had read it, and an empty page means that the reader has caught up.

**Fix.** A page that ended before the latest commit, and has nothing in the scope, now has one entry without operations. Its cursor shows that it ended early: only a page that reached the latest commit gets a cursor for all shards.

**Tests.** `TokenScopeTest.feedPageIsEmptyOnlyAtTheEnd`.

**Rejected.** Reading on in the node can outlast every timeout, after which the reader starts from the same cursor. A new field would leave existing readers wrong.

**Cost.** A scoped reader that is behind sees entries without operations.
