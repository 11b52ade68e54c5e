"""Where the time of a study start goes: by phase, by read, by machine, and in the runs that end last."""

import itertools
from collections import Counter

from benchmarks.scale.samples import format_distribution

PHASES = ("launch", "imports", "shared reads", "shard", "exit")
CPU_STATES = ("user", "kernel", "disk wait", "steal", "idle")
TAIL_SHARE = 0.9


def get_percentile(values, share):
    ordered = sorted(values)
    return ordered[min(int(share * len(ordered)), len(ordered) - 1)]


def format_percentiles(values):
    values = list(values)
    return " / ".join(f"{get_percentile(values, share):.2f}" for share in (0.5, TAIL_SHARE, 1))


def get_phase_end_times(run):
    start_time = run["start_time"]
    return run["timing"] | {"launch": start_time + run["launch_seconds"], "exit": start_time + run["seconds"]}


def get_phase_seconds(run):
    times = [run["start_time"], *map(get_phase_end_times(run).get, PHASES)]
    return {phase: end - start for phase, (start, end) in zip(PHASES, itertools.pairwise(times), strict=True)}


def get_counter_differences(machine, start_time, end_time):
    first, last = (
        min(machine["series"], key=lambda sample, time=time: abs(sample["time"] - time))
        for time in (start_time, end_time)
    )
    return {key: last[key] - first[key] for key in first}


def report_machine_states(role, machines, start_time, end_time):
    differences = [get_counter_differences(machine, start_time, end_time) for machine in machines]
    totals = {key: sum(item[key] for item in differences) for key in differences[0]}
    if not (core_seconds := sum(totals[state] for state in CPU_STATES)):
        return  # The interval is shorter than the sampling interval.
    shares = ", ".join(f"{state} {totals[state] / core_seconds:.1%}" for state in (*CPU_STATES, "nodes"))
    busiest = max(1 - item["idle"] / sum(item[state] for state in CPU_STATES) for item in differences)
    print(
        f"  {role}: {shares}; the busiest machine {busiest:.0%}; MB/s a machine: "
        f"sent {totals['sent_bytes'] / totals['time'] / 1e6:.1f}, "
        f"disk {totals['disk_bytes'] / totals['time'] / 1e6:.1f}"
    )


def report_last_runs(runs, origin_time, tail_time):
    last_runs = [run for run in runs if get_phase_end_times(run)["exit"] >= tail_time]
    for title, group in (("all runs", runs), ("the last 10%", last_runs)):
        means = {"start": sum(run["start_time"] - origin_time for run in group)}
        means |= {phase: sum(get_phase_seconds(run)[phase] for run in group) for phase in PHASES}
        means |= {key: sum(run[key] for run in group) for key in ("other_cpu_seconds", "miss_count")}
        print(f"  means of {title}:", ", ".join(f"{key} {means[key] / len(group):.2f}" for key in means))
    run_counts = Counter(run["host"] for run in last_runs)
    top_count = sum(count for _, count in run_counts.most_common(5))
    print(f"  the last {len(last_runs)} runs were on {len(run_counts)} machines, {top_count} of them on 5")


def report_phases(groups, runs):
    """`runs` have the analysis's timing. Times count from the start of the first run."""
    if not runs:
        return
    origin_time = min(run["start_time"] for run in runs)
    print("Seconds at which 50% / 90% / all runs had finished each phase; its duration:")
    print("  start:", format_percentiles(run["start_time"] - origin_time for run in runs))
    for phase in PHASES:
        end_times = format_percentiles(get_phase_end_times(run)[phase] - origin_time for run in runs)
        print(f"  {phase}: {end_times};", format_percentiles(get_phase_seconds(run)[phase] for run in runs))
    shared_count = runs[0]["study"][2]
    for title, indexes in (("shared", slice(shared_count)), ("shard", slice(shared_count, None))):
        durations = (value for run in runs for value in run["timing"]["read_seconds"][indexes])
        print(f"  ms of a {title} read:", format_distribution(durations, 1e-3))
    first_run = min(runs, key=lambda run: run["timing"]["shared reads"])
    print(
        f"  the first run with all shared reads: {first_run['timing']['shared reads'] - origin_time:.2f} s; "
        f"ms of a read: {format_distribution(first_run['timing']['read_seconds'][:shared_count], 1e-3)}"
    )
    tail_time = get_percentile((get_phase_end_times(run)["exit"] for run in runs), TAIL_SHARE)
    print("Core time until 90% of the runs had ended:")
    for role in ("worker", "storage", "cache", "metadata"):
        if machines := groups[f"{role} machine"]:
            report_machine_states(role, machines, origin_time, tail_time)
    report_last_runs(runs, origin_time, tail_time)
