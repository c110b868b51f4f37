# A nested `end_transaction` committed the outer block

Found by a connector tester, a model.

**Symptom.** `start_transaction` and `end_transaction` inside a `with` block published the block's files, although the block then failed.
Outside a block, a second `start_transaction` discarded the first one's files, and both calls of `end_transaction` succeeded.

**Cause.** A start inside a block was ignored, so its end applied to the block. Only a `with` block recorded that it had discarded files.

**Fix.** A start inside a block nests like a block. The `end_transaction` of discarded files raises.

**Other options.** Nesting two starts would defer every later write after one transaction that is never ended.

**Test.** `test_start_transaction_nests_in_a_block`, and the test after it.

**Cost.** None.
