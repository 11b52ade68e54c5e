# K21: two cases of `test_loop_is_forecast` failed in CI

**Found by** CI, on a submission that was refused. Both cases, `numbers in a dict` and `queue of a pool`, test matchers that were never released, and left with them.

**Diagnosis**, on that build:

- `queue of a pool` was a wrong test. Its main thread keeps running while the harness searches, so the outcome varied on an idle machine: 17 to 49 misses in 30 runs, against a limit of 30.
- `numbers in a dict` had 4 to 6 misses in 30 runs, and up to 16 with the CPU clock scaled by 4. The search earns CPU time, so a slow machine finds a costly match later.
  The 174 misses of CI were not reproduced.

The 35 cases that remain were checked for both causes. In 12 runs each, 33 gave the same count every time, and the two with pools gave 5 to 12. With the CPU clock scaled by 10,
the worst was `thread pool` with 28, and no other changed by more than 2.
