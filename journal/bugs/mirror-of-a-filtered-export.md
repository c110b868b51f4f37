# A mirror took the end of an export for the whole

**Found by** a model as tester.

**Symptom.** `import --mirror` of the output of `tail`, `split` or `grep -v` removed the other files, whose data was then freed, with status 0.

**Cause.** The white space of the last line showed only that the export had ended there.

**Fix.** That white space also encodes the number of lines. An input is complete if its export lines are as many as its last lines state together, so sorted and concatenated exports still pass.

**Cost.** A mirror of a deliberately filtered export needs `--expected-count` to remove anything. The last line of an export changes with the number of entries.

**Tests.** `test_mirror_removes_nothing_for_an_export_that_lacks_a_line` and `test_mirror_accepts_sorted_and_concatenated_exports`.
