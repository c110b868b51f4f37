# A request to a removed replica was never answered

**Found by** a combination seed, in which a `restore` made no progress for 30 minutes. A scan of the fibers' stacks showed that it waited for a page of a cut.

**Cause.** A replica was removed from its node with that page in its queue, which destroyed the callback without a call. The node still listed the request as active, so it ignored each retransmission. Usually the cut's keep-alive then fails,
and the command asks another replica. Here the node got a new replica 40 ms later, which replayed the log and pinned the same cut. Each such request also kept one of the node's 1,024 slots until a restart.

**Fix.** An active request has a weak reference to a token that its callback owns. The node forgets a request whose token has expired, so the next retransmission is answered. That covers each kind of control request.
Answering from the queue's destructor was rejected: it would cover only scans, and also runs while the node is being destroyed.

**Test.** `QueuedPagesOfAScanAreAnswered`.
