# Unread unary replies kept the budget

Found by a tester of the limits.

**Symptom.** A gRPC client that did not read its `GetCatalog` replies filled the budget for replies, and others were refused.

**Cause.** Only `Stream` and HTTP started the check that disconnects a stalled reader, so any unary reply kept its bytes for as long as its client liked.
A catalog above 64 KiB could also use the part of the budget that is kept for small replies, and a smaller one was not charged.

**Fix.** Every unary reply starts the check. A generated message is charged from 1 KiB. Above 64 KiB it may fill three quarters of the budget, as may an HTTP reply without results.

**Tests.** In `StreamBackpressureTest`: `clientThatLeavesAUnaryReplyUnreadIsDisconnectedOnceAnotherIsRefused` and `catalogIsChargedAndLeavesAPartOfTheBudgetToSmallRepliesIfLarge`.

**Cost.** A timer for each unary reply with data. A client that takes over 3 s to read a unary reply, such as a backup page, is now disconnected if others were refused meanwhile.
