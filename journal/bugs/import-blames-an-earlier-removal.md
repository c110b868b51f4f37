# A writer's import failed for a tree that had been removed before it

**Found by** `test_file_with_a_location_of_an_unreadable_clone_is_marked`, on a busy machine.

**Symptom.** The import created and marked its files, and then failed: "another write has released" a location.

**Cause.** It noted the ends of the queues while a shard was still erasing a permanently removed tree. That tree's candidates then looked like releases during the import.

**Fix.** It first waits for the removed trees, as its first check did anyway.

**Test.** `test_tree_that_is_still_being_erased_is_no_release_during_the_import`.
