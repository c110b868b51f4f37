# An upgrade on a full disk did not lock out the earlier release

**Found by** a developer, a model, who followed the lead that term boundaries enter snapshots without a check of the feature version. They need none:
no earlier release runs beside this one, and the format version of `identity` makes it refuse the directory.

**Symptom and cause.** On a full disk, `identity` could not be replaced and kept its version. The earlier release would then not refuse the directory by
that file, and could take a snapshot with term boundaries for a damaged one.

**Fix.** After `no_space`, the two copies are overwritten in place. If that fails too, or there is no second copy, the node still starts.

**Test.** `IdentityFileTest.EarlierFormatIsReplacedOnAFullDiskDespiteAPowerLoss`. **Cost.** None.
