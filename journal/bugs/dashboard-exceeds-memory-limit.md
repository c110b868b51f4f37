# One load of the dashboard took a full node above its memory limit

**Found by** a model as tester of the operator's tools.

**How it showed.** A client had removed 4,096 trees with paths of 3,800 bytes. One request for `dashboard.json` raised the peak of a full node from 100 to 141 MiB, with a limit of 128, and to 159 with 1,000 quotas on such paths.

**Cause.** Events and routes were limited only by their count, and the dashboard holds each several times: in the controller's reply, its snapshot, a JSON tree and the response.

**Fix.** The node shortens each page of events and routes as it fetches it, to about 400 bytes for a text. The first 256 KiB of prefixes stay whole. Shortening the events at their source would also have bounded the controller's state, but `recover-shard` reads the paths of lost seals from them, and they record who removed what.

**Test.** `tests/cluster/operations/test_dashboard_memory.py`.

**A later regression.** The node frees the data after 15 s without a reader. A model as tester then got 503 for two of four concurrent readers, because none waited for the running refresh.
They now wait until 500 ms after its start, and no longer, so that a stalled refresh leaves a thread for `/health` and `/metrics`. The tests are `RefreshingDashboardTest`.
