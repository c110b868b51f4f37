# A checker reported an exact usage that existed within one step

**Found by.** Combination seed 46, after an unrelated change had shifted it: `get_quota` returned 11 entries and 3,325 bytes, "which it never had".

**Cause.** The model. One event of the simulator applied a create of 859 bytes and then a delete of 786, in separate log entries. The reply was the usage between the two, and the model sampled only before and after.

**Fix.** For a step that both adds and removes usage, the read checker accepts the range that any order of its writes permits. Other steps, and the checker of the limits, are as strict as before.

**Tests.** None of its own. The numbers of the trace match, but the seed was not run with the fix, since the product had changed.
