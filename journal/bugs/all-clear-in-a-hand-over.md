# The health report was all-clear during a hand-over

**Found by** a model tester, with `all_clear_in_a_hand_over.py` in `experiments/finds/0.7.0/storage`.

**How it showed.** The backup had no base, so no restore was possible. Whenever the shard's lead passed on, `/v1/health` read `ok` for up to 1.1 s. The manual has an operator delete old copies once `status` no longer warns.

**Cause.** A leader's last word on a group stands for four seconds, so that a hand-over leaves no gap. But the findings about the backup and the archive belong to the node, and ended with its lead.

**Fix.** Those findings stand for the same four seconds after they were last raised. A first fix kept them only while the node reported on a group that it no longer led, and the script still met one all-clear in six restarts. By reading, the backup lets go of a group before the replica names another leader. Making them findings of each group would be exact, but the archive counts its files by node.

**Test.** `HandOverFindingsTest` checks the rule. Only the tester's script checks it on a cluster. With ten restarts it met no all-clear in the 217 s that the base took.

**Cost.** For up to four seconds both leaders may count the same group or file, and these warnings outlast their causes by as long.
