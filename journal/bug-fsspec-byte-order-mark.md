# A text file had no byte order mark, or two

Found by the connector tester, a model.

**Symptom.** A file that was written in UTF-16 could not be read back. An append in `utf-8-sig` added a second mark.

**Cause.** `io.TextIOWrapper` asks for the position, which decides on the mark, only if its file is seekable.

**Fix.** The writer says that it is seekable to the constructor of a text wrapper of fsspec or of this package, and to nobody
else.

**Other options.** Always claiming it would send libraries that test `seekable` into a `seek` that fails.

**Test.** `test_text_has_one_byte_order_mark`.

**Cost.** None. A plain `io.TextIOWrapper` that a program puts around a binary writer behaves as around a pipe or any other fsspec
writer.
