# Running CI in lanes

## The problem

`.ci/run` took 24 minutes on 32 cores, and left most of them idle. It printed no times. Reading it showed four causes:

- A module waited for the tests of all that it depends on, so the simulation and the process tests began last.
- A module's tests ran on one thread. The simulation alone has over 20 minutes of them.
- The process tests ran four classes at a time, and the longest two classes started 23 clusters in turn.
- The pages and `deploy/` waited for all of that.

The first failure also ended the run, so finding three took three runs.

## The result

The first run on 32 cores took 515 s. Other work loaded three to nine of the simulation's twelve cores for much of it, and the pages' lane failed at once (see below). On four cores that lane takes 213 s.

| Lane | Cores that it shared | Wall s | CPU s |
|---|---|---|---|
| `build` | 32 | 30 | 163 |
| `simulation` | 12 | 484 | 2,167 |
| `unit` | 12 | 342 | 1,358 |
| `lint` | 12 | 321 | 608 |
| `models`, `deploy`, `checker` | 12 | 136, 84, 12 | 87, 44, 8 |
| `processes` | 16 | 342 | 1,846 |
| `outside`, `openapi` | 4 | 95, 37 | 39, 30 |

The twelve cores are the limit: their 4,270 s of CPU need at least 356 s. If the run nears ten minutes, move a sixteenth of the cores from the process tests to them.

## What each change gained

All figures are from a shared 2.1 GHz Xeon guest, with one run each. The old script was not timed stage by stage, so each
"before" is the sum of the parts that it ran in turn, and not a run of its own.

| Change | Before | After |
|---|---|---|
| Build without the linters, and lint in a lane | Tests began after the lint of their module, 109 s for all on 4 cores | They begin after 35 s on 6 cores |
| The simulation's tests side by side | About 1,400 s of test time on one thread | That divided by the cores, down to its longest test of 65 s |
| Process tests side by side, method by method | 2,650 s of test time on four forks, so 660 s at best | Two for every three cores, down to the longest test of 138 s. Four at once took 774 s on 6 cores |
| Splitting the two longest classes | About 420 s and 670 s | No class over 351 s. It gains nothing once methods run side by side, but each file now has one subject |
| The pages and `deploy/` in lanes | 196 s and 57 s after all else | Beside the rest |
| New: the outside check's `smoke`, the models, a generated client | Not run | 93 s, 74 s and 32 s, beside the rest |

The table that ends a run counts the CPU of a lane's own children. A cluster's nodes detach themselves, so it shows about half of what the process tests use.

## Choices

**One build, and several runs of Maven on it.** The profile `prebuilt` skips every goal that writes a class or a jar. Skipping the jar's goal is not enough,
because Maven 3.8 stops handing on a module's classes once any goal of `package` has run. The profile therefore unbinds it. One reactor for everything would have kept modules
waiting for each other's tests, and JUnit's console would have been a second way to run them, with one class path for all modules.

**Cores of their own for real clusters.** The process tests were bound by CPU, not by waiting: starting a node takes 5 s of it, and each command 2 s.
They get half of the cores, the pages an eighth, and the lanes that only compute share the rest. Below 16 cores a share would be less than one cluster needs, so the lanes run in turn.

**A scenario that judges no time.** The outside check has limits of 1 to 3 s, which a busy machine breaks. Wider limits would have weakened it, so `smoke` judges only the 17 promises
that have no such limit, and fails if one has no evidence. It still gives up if orders take 90 s to settle, as any test must at some point.

**Models within narrow bounds.** The full bounds take 40 minutes. Each narrow check is paired with one that must fail without a part of the rule, so that the bounds are not empty.

## What did not help, and wrong guesses

- The parallel collector gained nothing in the simulation: 324 s of CPU against 332 s with G1, for the same three classes.
- A class data archive, made from one `up`, cut a node's start from 4.8 s of CPU to 3.0 s and a command's from 2.0 s to 1.5 s. Making it took 35 s before any process test could begin,
  which is much of what it would save on 32 cores. It was left out. It would be worth more in the launcher, where users gain too.
- With the lint behind the simulation's threads on the same cores, it had not finished after seven minutes. The simulation now runs under `nice`, and the lint has no lane queued behind it.
- The lint's copy of the tree was first in `target/`, where Biome found a second `biome.json` and refused to run. In turn the copy was gone by then, so only a run side by side showed it.
  The next run failed on links that another lane was just making in its `target/`. Biome walks every folder whatever it includes, so it is now told to keep out of those.
- `-DskipTests` does not skip Failsafe 3.6. The process tests' lane relies on that, and the build also needs `-DskipITs`.
- Tests that read the log fail side by side, since all share it. They are `@Isolated`, and the transport's classes each get a JVM.
- The warm-up's test gave it 12 s by the clock, in which no order settled beside other tests. It now runs alone in its JVM, as it did before.
- `RowsTest` sometimes found no damage in a table that it had spoiled, which looked like a skipped checksum. The table's rows counted as replacing others, so a merge had
  written a sound copy meanwhile. In a loop on four threads it failed at least 6 times in 800, and with rows that replace none, never in 1,600.

## Two rounds

Release 0.7.0 has about five times the tests' CPU of the table above. On a host that was two to three times slower than usual, five lanes failed in one run of 2,031 s, with a load average near 90. All five drive real clusters. Thirteen of those shared sixteen cores, and the pages had three clusters and three browsers on four.

- The pages' failure was repeated with three copies of its test on two cores, where two failed. They waited for an all-clear, which a starved cluster rightly never gives.
- The manual's failure was the guide's own. It read only the first page of a list, and a page ends after a second even if it is empty. That showed again on two cores. A walk through 24 idle shards took 0.03 to 1.05 s there, in 0.6.0 as in 0.7.0.
- Linux shares the CPU between sessions before it does between threads, and every node has a session of its own. All lanes had one between them, so a single node weighed as much as all the tests' commands and browsers together.

So the real clusters now run first and alone, with two or three cores each and a session for each group of lanes. The lanes that only compute follow on all cores. A run that fails ends with three lines for each failed lane, since the causes of two were lost with the middle of the output.

Two runs in that form took 651 s and 690 s up to the end of the real clusters, and all of those lanes passed in both. The second took 1,403 s in all, beside other work. Both were on a host of the usual speed, so the change has not met a slow one as a whole.
The longest lane of the second round is `unit`, whose modules wait for the adapter's tests, which run in turn for four to six minutes.
