# `/health` was 200 on a node with an expired certificate

**Found by** a model as tester of the operator's tools.

**How it showed.** With every certificate expired, no new client could connect, and all nodes reported health.

**Cause.** The check did not look at the certificate.

**Fix.** `/health` is 503 and `ridgeway_healthy` is 0 once the node's certificate has expired.

**Test.** `test_node_whose_certificate_expires`.
