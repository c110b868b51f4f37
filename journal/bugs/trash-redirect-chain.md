# A path in the trash below many boundaries took seconds

A lead of the namespace tester, a model, who had only read the code.

The cluster map has no route of the trash, so a call follows one redirect for each boundary on another shard. From the third redirect on, the client waited
up to a quarter of the call's age. Against a scripted cluster, 70 redirects took 6.9 s. It was not run on 70 real shards.

A redirect that names a longer prefix than all earlier ones of the call now has no backoff. The path's length bounds their number, and a cycle keeps its backoff.
`tests/unit/client/redirect_chain_test.cc` shows both. The fix costs 8 bytes for each call.
