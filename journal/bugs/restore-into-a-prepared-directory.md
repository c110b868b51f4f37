# `restore --to` stopped midway if the empty destination had a mode

**Found** by a model as tester of the rule that no command reports success for an entry that differs from its input. 0.3.0 warned and went on.

**Cause.** The rule also applied to the destination's own line, which a backup has after many of its files.

**Fix.** The directory of `--to` keeps its attributes, with a warning that names it. The operator has chosen them, so replacing them could open the restored tree to other users. A restore to the original path still reports the difference.

**Test.** `test_prepared_destination_keeps_its_attributes`.
