# One failed store reverted a live mapping

**Found by.** A model as tester. It was a regression after 0.3.0, in no release.

**Symptom.** A reader of an SQLite database in WAL mode exited during a full store, a seal or an outage. The next connection overwrote all 20 synced rows, without an error.

**Cause.** The reader's `close` published the `-shm` file. Its failure discarded the draft, and invalidated the pages under the writer's mapping, which then held an older index with a valid checksum. A failed write of a mapped page invalidated it too.

**Fix.** A failed `close` keeps a draft that a mapping or another descriptor depends on. A failed mapped write keeps the kernel's page, and a read of it after an eviction fails. See [the rules](../design/mount-rules.md#shared-drafts).

**Tests.** `test_failed_close_reverts_no_mapping`, `test_evicted_page_of_a_failed_mapped_write_is_unreadable`, and `SharedDraftContinuesAfterAnUpdateWithAnUnknownOutcome`.
