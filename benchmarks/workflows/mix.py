"""The workflows as a mix. Each script in analyses/ takes the data directory as its only argument."""

from pathlib import Path

from benchmarks.unseen.mix import UnseenRun, define_script_mix


class WorkflowRun(UnseenRun):
    source_directory = Path(__file__).with_name("analyses")


WORKFLOW_MIX = define_script_mix(WorkflowRun)
