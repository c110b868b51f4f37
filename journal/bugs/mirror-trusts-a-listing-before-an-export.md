# A mirror took a truncated listing for complete if an export followed it

**Found by** a model as tester.

**Symptom.** `import --mirror` of `cat listing.jsonl export.jsonl` exited with 0, and removed the 150 of 2,000 files that the truncated listing lacked. The other order was refused.

**Cause.** `RecordReader::IsCompleteExport` counted the lines with an export's mark, and ignored all others.

**Fix.** An input with a non-empty line that lacks the mark is no complete export. It needs `--expected-count`, as the manual says of any other input.

**Tests.** `test_mirror_removes_nothing_for_a_listing_before_an_export` and `test_mirror_accepts_exports_with_byte_order_marks_crlf_and_empty_lines`.
