# Access to the analysis's memory

Lookahead first opened /proc/PID/mem itself. Yama's `ptrace_scope` 1, Ubuntu's default, allows that only to an ancestor, and
the agent is the analysis's sibling. In the kernel's source, `mem_open` checks `PTRACE_MODE_ATTACH` once and keeps the address
space in the open file, and Yama ignores `PTRACE_MODE_READ`, which is all that `maps` and `pagemap` need.

| Option | Result |
| --- | --- |
| `PR_SET_PTRACER` in the analysis | Not inherited by forks, so a pool's workers stay closed. It also permits writes and attaching |
| The agent as the analysis's parent | Impossible for a shared agent and for a script |
| Every handle sends its own descriptor | It goes to an abstract address, which another process could have taken. No help for the mount |
| The launcher opens the file on request | Chosen. One socket pair before the launch, and one idle thread after it |

A script gets no thread, since it may fork, so it offers only its own memory. A process can always open its own, so it checks
`ptrace_scope` first. The launcher is asked before a direct open is tried, since Yama logs each refusal. The handover was
tested on a kernel without Yama, by making the agent's own open fail with `strace -e inject`.

The first version also read processes outside the run, or sent more than it should:

- It searched any process of the user that read the mount, and took a handle's thread ID for one of its own PID namespace.
  Now a handle's process comes from `SO_PEERCRED`, and a process must descend from the owner, or under `pinch mount` be older
  than its own miss.
- It searched the mount server, whose thread stands in when the kernel names none. Pinch's processes now carry a marker mapping.
- A device's pages look anonymous in `pagemap`, and a pointer could lead to one.
- Forecasts had byte offsets, so a number after the end of an array reached the agent exactly.
