# An interrupted write was first sent during a later call

**Found by** a tester of the fixes, a model.

**Symptom.** Ctrl-C ended a large create while its TLS handshake waited. The client's next lookup sent it, and it replaced another client's later write.

**Cause.** The dispatcher had ended the call, but its frame was already queued in the connection. Frames that wait for a ticket had the same fault.

**Fix.** When an abandoned write or control request ends, the transport drops all frames that it has not passed to the kernel.

**Test.** `ClientTransportTest.DroppedFramesAreNotSentAfterTheHandshake`.

**Cost.** Another call whose frame waited too needs a retry.

## A regression

The clients tester, a model, cancelled creates on a healthy cluster, and 10 of about 100 concurrent `get_quota` calls timed out. The fix had closed every connection with queued bytes,
and told no other call.

Frames now wait for a handshake outside the connection, so only those of ended calls are dropped. A connection is closed only if its socket has a backlog, and its other calls are then retried at
once. Retrying alone would not do: frequent cancellations could end every handshake. Tests: `DroppingAFrameLosesNoOther` and `DroppingFramesClosesAConnectionWithABacklog`.
