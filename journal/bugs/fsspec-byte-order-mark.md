# A text file had no byte order mark, or two

Found by the connector tester, a model.

**Symptom.** A file that was written in UTF-16 could not be read back. An append in `utf-8-sig` added a second mark.

**Cause.** `io.TextIOWrapper` asks for the position, which decides on the mark, only if its file is seekable.

**Fix.** The writer says that it is seekable if `writable` was called in the same instruction, as by a wrapper's constructor. The first
version looked for the frame of `__init__`, and so missed the plain `io.TextIOWrapper` of pandas, as another connector tester found.

**Other options.** Always claiming it would send libraries that test `seekable` into a `seek` that fails.

**Tests.** `test_text_has_one_byte_order_mark` and `test_foreign_text_wrapper_writes_one_byte_order_mark`.

**Cost.** None.
