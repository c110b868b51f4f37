# One link to a path outside the grant failed `read_parquet` and `du`

**Found** by a model as tester of the resolution of links; 0.3.0 did not have it. A virtual environment on the mount has `.venv/python -> /usr/bin/python3`, which no team's credential may read.

**Cause.** The listing for pyarrow and `du` resolved every link, and raised for a missing grant so that no file was omitted silently.

**Fix.** pyarrow gets such a link as a file of unknown size, so it fails only if it opens it, and it ignores names that start with a dot. `du` counts it as 0, as a listing does.
Raising in `du` was the first decision, since a sum should hide nothing. But it broke every tree with such a link, and the target is not in the tree that was asked for.

**Tests.** `test_sum_omits_a_target_without_a_grant`, which expected the error before, and `test_pyarrow_fails_only_if_it_opens_a_target_without_a_grant`.
