"""An analysis gets its own command line, one version, and nothing of a failed run."""

import hashlib
import json

from checker.analysis import IDENTITY_PATH
from checker.workflows import RECORDING_PATH, Workflow

FAILING_LIMITS = "--max-fetch 500kB --stall-timeout 1.5"
PINNED_SCRIPT = """
outside="env -u PINCH_AGENT -u PINCH_VERSION pinch"
echo 2 > source/gain; $outside publish source $DATASET --processes 1 >&2
$outside tag $DATASET@2 stable --force >&2
cat $PINCH_DATA/gain
pinch cat $DATASET/gain
pinch cat $DATASET@stable/gain
pinch export $DATASET@latest copy --processes 1; cat copy/gain
pinch run $DATASET@stable -- sh -c 'cat $PINCH_DATA/gain'
"""
# It keeps its result beside the data, and swallows a failed read.
CACHING_SCRIPT = f"""
cd $PINCH_DATA
[ -e digest ] || $1 {RECORDING_PATH} | sha256sum > digest
[ "$1" = cat ] || {{ echo written; kill -9 $$; }}
"""
BACKGROUND_WRITER_SCRIPT = """
(echo first; touch started; exec sleep 600) > $PINCH_DATA/partial &
until [ -e started ]; do sleep 0.1; done
"""
TINY_FILE_COUNT, TINY_FILE_BYTES = 1000, 2000


def pin_nested_commands(workflow: Workflow) -> None:
    workflow.write_files("", {"source/gain": b"1\n", "analysis.sh": PINNED_SCRIPT.encode()})
    workflow.run_step("tag", f"pinch tag {workflow.publish_source()} stable")
    workflow.run_step("publish during a run", "pinch run $DATASET@stable -- sh -e analysis.sh", "1\n" * 5)


def swallow_nested_failure(workflow: Workflow) -> None:
    inner = f"pinch run $VERSION {FAILING_LIMITS} -- cksum {{data}}/{RECORDING_PATH} >&2; echo $?"
    workflow.write_files("", {"analysis.sh": inner.encode()})
    script = "pinch run $VERSION --no-mount -- sh analysis.sh"  # The inner run has its own mount and limits.
    workflow.run_failing_step("nested run", script, "69\n")
    # With another dataset, the inner run has its own mount and limits below an enclosing mount too.
    workflow.write_files("", {"source/gain": b"1\n"})
    workflow.run_step("publish", "pinch publish source $DATASET-outer --processes 1")
    script = "pinch run $DATASET-outer -- sh -c 'cat $PINCH_DATA/gain; sh analysis.sh'"
    workflow.run_failing_step("nested run under a mount", script, "1\n69\n")
    # With the same version, it reads the enclosing run's mount, whose limits apply.
    inner = f"pinch run $VERSION -- cksum {{data}}/{RECORDING_PATH} >&2; echo $?"
    workflow.write_files("", {"shared.sh": inner.encode()})
    script = f"pinch run $VERSION {FAILING_LIMITS} -- sh shared.sh"
    workflow.run_failing_step("nested run on the same mount", script, "69\n")
    analysis = f"mkdir result; cat {{data}}/{RECORDING_PATH} > result/copy; pinch publish result $DATASET"
    workflow.run_failing_step(
        "publish in a failed run", f"pinch run $VERSION {FAILING_LIMITS} -- sh -c '{analysis}'", ""
    )
    workflow.run_step("version of a failed run", "pinch versions $DATASET", "", [2])


def kill_background_writer(workflow: Workflow) -> None:
    workflow.write_files("", {"analysis.sh": BACKGROUND_WRITER_SCRIPT.encode()})
    command = "pinch run $VERSION --output-directory results"
    script = f"{command} --background-timeout 0.5 -- sh analysis.sh"
    workflow.run_step("killed writer", script, "", [74], stderr_parts=["sleep"])
    workflow.run_step("rejected writes", f"{command} -- sh -c 'test ! -e $PINCH_DATA/partial'")
    workflow.run_step("preserved writes", "cat $(find results/.pinch-overlay -name partial)", "first\n")


def pass_command_line(workflow: Workflow) -> None:
    identity = workflow.load.trees[workflow.load.herd_version].format()
    workflow.write_files("", {"notes.txt": b"notes\n"})
    option = workflow.random.choice(["--report", "--output-directory", "--max-fetch"])
    script = f"pinch run $VERSION echo {option} notes.txt; cat notes.txt"
    workflow.run_step("options", script, f"{option} notes.txt\nnotes\n")
    programs = [
        f"""python -c 'data = open("{{data}}/{IDENTITY_PATH}").read(); print(f"{{data}}")'""",
        f"""sh -c 'data=$(cat {{data}}/{IDENTITY_PATH}); echo "${{data}}"'""",
    ]
    script = f"pinch run $VERSION -- {workflow.random.choice(programs)}"
    workflow.run_step("program text", script, f"{identity}\n")


def retry_failed_run(workflow: Workflow) -> None:
    workflow.write_files("", {"analysis.sh": CACHING_SCRIPT.encode()})
    command = "pinch run $VERSION --output-directory results"
    if workflow.random.random() < 0.5:
        script = f"{command} {FAILING_LIMITS} -- sh -c 'sh analysis.sh cat; echo written'"
        workflow.run_failing_step("failed run", script, "written\n")
    else:
        workflow.run_step("killed analysis", f"{command} -- sh analysis.sh head", "written\n", [137])
    script = f"{command} --max-fetch 100% -- sh analysis.sh cat; cat results/digest"
    workflow.run_step("retry", script, f"{hashlib.sha256(workflow.get_recording()).hexdigest()}  -\n")
    workflow.run_step("preserved writes", "find results/.pinch-overlay -name digest | wc -l", "1\n")
    workflow.run_step("published output", f"pinch ls {workflow.publish_source('results')}", "digest\n")


def read_tiny_files(workflow: Workflow) -> None:
    contents = {str(index): workflow.random.randbytes(TINY_FILE_BYTES) for index in range(TINY_FILE_COUNT)}
    workflow.write_files("source", contents)
    version = workflow.publish_source()
    command, size = f"pinch run {version}", TINY_FILE_COUNT * TINY_FILE_BYTES
    script = f"{command} --max-fetch 500kB -- sh -c 'ls $PINCH_DATA | wc -l'"
    workflow.run_step("listing", script, f"{TINY_FILE_COUNT}\n")
    analysis = "sh -c 'cat $PINCH_DATA/* 2> /dev/null | wc -c'"
    script = f"{command} {FAILING_LIMITS} -- {analysis}"
    workflow.run_failing_step("limit", script, version=version, path_pattern=r"\d+")
    workflow.run_step("no limit", f"{command} --max-fetch 100% --report report -- {analysis}", f"{size}\n")
    reported_bytes = json.loads((workflow.directory / "report").read_text())["distinct_bytes_fetched"]
    workflow.record_observation("reported bytes", min(reported_bytes, size), size)


def repeat_large_command(workflow: Workflow) -> None:
    """The command line is the same, but the second user reads a third as much."""
    analysis = "-- sh -c 'cat $PINCH_DATA/sub-$SUBJECT/recording.bin | wc -c' $DATASET"
    workflow.run_step("large run", f"SUBJECT='*' pinch run $VERSION --max-fetch 100% {analysis}")
    options = "--role read --dataset ${VERSION%@*} --user $DATASET --days 1 --output student.toml"
    workflow.run_step("token", f"pinch token create {options}")
    script = f"PINCH_CONFIG=student.toml SUBJECT=01 pinch run $VERSION --max-fetch 50% {analysis}"
    workflow.run_step("another user's run", script, f"{len(workflow.get_recording())}\n")
