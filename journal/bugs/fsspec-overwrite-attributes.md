# An overwrite dropped or reverted the mode, the owner and the user attributes

**Found by** two models as testers.

**Symptoms.** After `chmod 600`, a second `with fs.open(path, "wb")` restored the earlier mode. Each overwrite dropped the user attributes. The fsspec of 0.2.0 dropped all three, so a private file became readable by all.

**Cause.** The writer copied the mode and the owner from an entry that it had read at its `open`, or that an earlier writer of the process had. A replacing `create` inherits nothing, and 0.2.0 cannot see attributes.

**Fix.** The commit is a `create` with `if_version`, and with the attributes of that version. After a conflict it resolves the path again, and repeats only the `create`.
The copy in the trash and the `.unclosed-ID` sibling of an unclosed writer get the attributes too. A shard refuses an old client's replacement of a file that has any of the three.
The [design](../design/overwrite-attributes.md) has the other options.

**Tests.** `test_fsspec_overwrites.py`, and `ClientVersionTest` in the simulation.
