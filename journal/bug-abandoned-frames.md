# An interrupted write was first sent during a later call

**Found by** a tester of the fixes, a model.

**Symptom.** Ctrl-C ended a large create while its TLS handshake waited. The client's next lookup sent it, and it replaced another client's later write.

**Cause.** The dispatcher had ended the call, but its frame was already queued in the connection. Frames that wait for a ticket had the same fault.

**Fix.** When an abandoned write or control request ends, the transport drops all frames that it has not passed to the kernel.

**Test.** `ClientTransportTest.DroppedFramesAreNotSentAfterTheHandshake`.

**Cost.** Another call whose frame waited too needs a retry.
