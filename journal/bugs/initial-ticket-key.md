# The initial ticket key stayed valid for 9 hours

**Found by** a model that read the journal for suspected bugs.

**Symptom.** The key is in each node's credentials file. Whoever had such a file could make tickets for the first 9 hours of a cluster.

**Cause.** The controller stopped issuing with it after 5 s, but kept it as long as any other key, since its tickets lasted 8 hours.

**Fix.** A ticket of the initial key lasts 100 s, and the controller drops the key 105 s after its successor became active, by the leader's monotonic
clock. Dropping it at once would reject the tickets of a cluster's first clients; now they renew them in the background.

**Tests.** `RevocationTest.InitialTicketKeyIsRetiredSoon` and `AuthenticationTest.OnlyATicketOfTheInitialKeyExpiresWithinMinutes`.

**Cost.** One more handshake for each client that starts in a cluster's first 5 s.
