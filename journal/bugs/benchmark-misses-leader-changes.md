# The benchmark missed the leader changes of a fault

**Found by** one failure of `test_node_fault_reports_a_phase_for_each_fault` on a loaded machine. The nodes logged new leaders, and the report had none.

**Cause,** from reading the code. Each `status` sample goes to a random node, with a timeout of 1 s, and the client tries another node only after 2 s.
A cut of 5 s had room for two or three failed samples. If all went to the isolated node, the next one saw the original leaders again.

**Fix.** The timeout is 3 s, and a placement has the time of its reply. No test forces the choice of the node.

**Cost.** Samples are up to 4 s apart while no node replies.
