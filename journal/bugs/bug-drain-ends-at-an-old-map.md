# `nodes drain` could end at an old map's word

**Found by** a model that took an excuse out of the simulation (bug 17), by reading. It was shown against a stand-in for the API, and not on real processes.

**How it showed.** A node is drained, resumed and drained again. If a read then goes to a node that has missed the resume, the command says "holds nothing, and can be switched off" of a node that holds replicas.

**Cause.** Any node's `drained` ended the wait. The map's version guarded only the opposite answer.

**Fix.** Once a read says `drained`, the command sends the drain again. That goes through the directory, so its answer has the present state. `up --nodes` shares the code.

**Test.** `RollTest`.

**Cost.** One more request for each node, and the command can't end while the directory is down.
