# The dashboard's history misled the operator

Found by the dashboard tester, a model.

**Symptom.** 4,200 tree removals displaced a split that `admin events` still listed. Without a controller the history read "0–0 of
0". An open tab showed a former cluster's events beside a new cluster's totals.

**Cause.** The node and the page each dropped the oldest event of any kind. The data said nothing of the controller or of the
cluster's id.

**Fix.** Both evict as the controller does. The page marks the history as incomplete without a controller, and reloads when the
cluster's id changes.

**Test.** `test_dashboard.py`, in Chromium.

**Cost.** The rule of eviction exists in C++ and in JavaScript.
