# A Python scan ended normally after a failed page

Found by the connector tester, a model.

**Symptom.** A reader that went on after a timeout got a normal end at 681 of 50,000 entries.

**Cause.** The iterators were generators, which are exhausted by any exception.

**Fix.** They are classes that raise again.

**Test.** `test_failed_or_cancelled_scan_does_not_end_normally`.

**Cost.** One Python call for each entry.
