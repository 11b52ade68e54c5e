# Launch time

`pinch run -- true` took 0.30 to 0.41 s at a 20 ms round trip, against a target of 0.35 s. The runs of the mix last 2 to
4 s, so this was a tenth of the main job.

All figures are medians over the emulated `wan` link, on a 32-core machine with a load of 15 to 70. The variants of one
table ran alternately. The analysis was `date`, which splits each run into the time before and after it.

## Where the time went

Everything was serial: the interpreter and the launcher's imports (110 ms), the agent's imports (80 ms), three round trips of
TCP, TLS and admission (70 ms), then the end (47 ms: unmount 6, a round trip and an etcd write 29, process exits 12).

The floor is the agent's own imports, about 200 ms from `exec`, plus the end. Of those, asyncio, ssl and msgspec are 70 ms.

## Gains

Each of the last three rows takes one change out of the result. 30 runs each.

| Variant | Total, ms | CPU, ms |
| --- | --- | --- |
| Before | 367 | 318 |
| All changes | 288 | 355 |
| Without forking the agent before click is imported | 326 | 324 |
| Without sending the admission request before the agent's remaining imports | 313 | 339 |
| With the garbage collector on during imports | 302 | 371 |

The early fork imports msgspec and the messages twice, which costs 30 ms of CPU and 2 MiB. On one core it was slower than a
late fork (458 against 421 ms), so it needs two.

In a later comparison of 30 runs each, with other changes to the agent included, the total was 240 ms (212 to 303) against
276 (230 to 385).

## Overlapping imports with admission

25 runs each.

| How the rest of the agent is imported | Total, ms | CPU, ms |
| --- | --- | --- |
| Before the event loop first runs | 330 | 355 |
| In a thread | 296 | 366 |
| In a thread, with a switch interval of 0.1 ms | 301 | 374 |
| In ten stages, with the event loop running between them | 274 | 325 |

The thread was the first design. Its timeline showed the TLS handshake ending only when the imports did, so the loop seems
to have seldom got the interpreter lock. A shorter switch interval did not help.

## Not done

- **Not waiting for the end of the registration** would save about 35 ms. A container or a batch system kills what outlives
  the launcher, and after a long run the connection to the replica may be cold, so the last trace segment would be lost and the
  run would stay registered.
- **A TCP handshake started by the launcher**, which has the configuration 40 ms before the agent can connect, saved 7 ms
  of 270 in a prototype (17 ms before the analysis; 30 runs each). The socket has to pass through four layers for that.
- **A shared agent** has its imports done, but the launcher's imports and the round trips remain: 241 against 256 ms.
- Without bytecode, as in an editable install that cannot write it, every launch compiles its modules. `scripts/setup` now
  compiles them.
