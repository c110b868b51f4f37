# Under a full quota, the file that an unclosed writer replaced did not reach the trash

**Found by.** The developer of [unclosed writers](fsspec-unclosed-writers.md), as a known issue.

**Symptom.** The former bytes remained only as an unpublished object, which a warning named.

**Cause.** The copy goes to the trash in a new directory beside the file, and the quota refused both entries.

**Fix.** The trash counts against no quota, so the directory is created in the nearest ancestor that has room.

**Open.** A credential that may write nowhere with room, as with a grant for only the file or the quota's directory.

**Test.** `test_unclosed_overwrite_needs_no_free_quota`.
