# A route query that did not help was repeated without a backoff

Found by the code review, a model, by reading.

**Symptom.** Nodes report no issue time while they replay their logs. Each waiting writer then asked about 33 times a second, so 25,000
could send 800,000 queries/s to a cluster that was restarting.

**Cause.** The pause after such a query was always 10 to 50 ms.

**Fix.** Its limit is a quarter of the time for which queries have not helped, up to 500 ms.

**Cost.** The first write after a long restart starts up to 500 ms later.

**Test.** `UselessRouteQueriesBackOff`.
