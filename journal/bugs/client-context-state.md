# A `ClientContext` kept old credentials, and could not start again

**Found by** the connector tester, a model.

**Symptoms.** After its credentials file was replaced, a new `AsyncClient` of the same context still used the old certificate and grants. After a
callback had stopped the context, `Start` aborted the process. With a second `Stop` to join the thread, the next run returned at once.

**Causes.** The context shared TLS state by the file's path. `Start` required a joined thread, and the second `Stop` stayed queued.

**Fix.** Each `Open` reads the file, shares state by its contents, and resolves seeds that are over a second old. `Start` and `Run` join a stopped
thread, and only the first `Stop` reaches its loop.

**Tests.** `ContextCredentialsTest` and `ClientContextTest.StartsAgainAfterACallbackHasStoppedIt`.

**Cost.** One parse of the credentials for each client.
