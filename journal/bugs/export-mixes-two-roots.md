# An export had the attributes of one directory and the files of another

**Found by** a model as tester of the core.

**How it showed.** Two directories with the modes 0755 and 0700 took one path in turn. 40 of 127 exports of that path had the first line of one and the files of the other.

**Cause.** The root's entry came from equal lookups before and after the read, between which the other directory could come and go.

**Fix.** The command also compares the id of the directory that it has read. A walk's first page had that id, and a cut's first page now has it among its continuations, where the command of 0.3.0 ignores it.

**Limit.** A node of 0.3.0 does not send the id for a cut, so the lookups alone decide then, unless the root is a boundary.

**Test.** `test_export_has_the_root_of_its_own_files`.
