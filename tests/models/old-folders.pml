/*
 * The rule in OldFolders.java: a gate stays shut if most disks lack an epoch in which a peer saw their nodes take part.
 *
 * Checked in every state:
 *   SOUND  no disk that is its node's latest looks old, even after that node was started on an old one and kept out
 *
 * What is abstracted: epochs are counts that never repeat, and a gate reads all three accounts in one step. The news that a node takes
 * part may be lost. Each node has one other folder, as under a mount point, and may start on either.
 */
#define N 3
#define STARTS 4

byte epoch[N], part[N * N], hiddenPart[N * N], starts;
bool open[N];
/* History: the latest epoch in which each node has taken part. */
byte truth[N];

#define knows(disk, node) part[N * (disk) + (node)]
#define looksOld(x) (knows(((x) + 1) % N, x) > knows(x, x) || knows(((x) + 2) % N, x) > knows(x, x))
#define mostLookOld ((looksOld(0) -> 1 : 0) + (looksOld(1) -> 1 : 0) + (looksOld(2) -> 1 : 0) >= 2)

inline restart() { starts++; epoch[_pid] = starts; open[_pid] = false }

active [N] proctype node() {
  byte k, swap;
  do
  :: d_step { starts < STARTS -> restart() }
  :: d_step { for (k : 0 .. N - 1) { hiddenPart[N * _pid + k] = knows(_pid, k) }; k = 0 }
  :: d_step { starts < STARTS ->
       for (k : 0 .. N - 1) { swap = knows(_pid, k); knows(_pid, k) = hiddenPart[N * _pid + k]; hiddenPart[N * _pid + k] = swap };
       k = 0; swap = 0; restart() }
  :: d_step { !open[_pid] && !mostLookOld -> open[_pid] = true; truth[_pid] = epoch[_pid]; knows(_pid, _pid) = epoch[_pid] }
  :: atomic {
#ifndef EVERY_START_COUNTS
       open[_pid] ->
#endif
       if :: k = (_pid + 1) % N :: k = (_pid + 2) % N fi;
       knows(k, _pid) = epoch[_pid]; k = 0 }
  :: assert(knows(_pid, _pid) != truth[_pid] || !looksOld(_pid)) /* SOUND */
  od
}
