"""An output directory whose saved results a later run has deleted."""

from tests.faults.test_known_issues import check_symptom, mark_known_issue
from tests.integration.test_save_outputs import FILES, run_shell


@mark_known_issue("the directory keeps its version, for the deletions that the next save applies")
def test_emptied_output_directory_accepts_a_later_version(cluster, tmp_path):
    version, output_directory = cluster.publish_files(FILES), tmp_path / "output"
    run_shell(cluster, version, output_directory, "echo 1 > result")
    cluster.run_pinch("save", output_directory, version.dataset_name)
    run_shell(cluster, version, output_directory, "rm result")
    arguments = [version.dataset_name, "--output-directory", output_directory, "--", "true"]
    result = cluster.run_pinch("run", *arguments, check=False)
    check_symptom(result.returncode == 2 and "holds changes to" in result.stderr, result.stderr)
    assert result.returncode == 0, result.stderr
