# The memory alert did not fire on small nodes

Found by a model, as a lead. A limit of 128 MiB includes a reserve of 8 MiB, so the node refuses creates from a resident size of 79%. `RidgewayMemoryNearLimit` compared
the resident size alone with 80%.

The node now exports `ridgeway_memory_reserve_bytes`, and the alert adds it. The second case of `tests/cluster/operations/alerts_test.yml` fails without that. The fix costs nothing.
