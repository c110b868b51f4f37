# The dashboard highlighted unrelated tiles, and kept an old tooltip

Found by the dashboard tester, a model.

**Symptom.** A click on a directory highlighted every tile of its shard. A tooltip under a still pointer named a former leader.

**Cause.** Tiles were selected by shard, and the tooltip was rendered only when the pointer moved.

**Fix.** A directory selects the partitions of its nearest boundary, and each snapshot renders the tooltip.

**Test.** `test_directory_highlights_only_its_tiles_and_a_tooltip_follows_the_data`.

**Cost.** None.
