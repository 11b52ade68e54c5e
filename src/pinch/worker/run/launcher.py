"""The steps of a run whose agent has started: mount, run the analysis, and write the final record."""

import contextlib
import functools
import os

from pinch.common.errors import PinchError, UnavailableError, UsageError
from pinch.common.system.notices import print_notice
from pinch.model.protocol import Version
from pinch.worker.ipc.channel import Channel, finish_agent
from pinch.worker.ipc.enclosing_run import (
    RUNS_VARIABLE,
    LauncherStatus,
    check_runs,
    list_enclosing_addresses,
    request_launcher_status,
)
from pinch.worker.ipc.launch import AgentHandle
from pinch.worker.ipc.memory_access import MemoryBroker
from pinch.worker.ipc.messages import (
    AGENT_ADDRESS_VARIABLE,
    Done,
    GetFailure,
    Interrupt,
    OpenedVersion,
    OpenVersion,
    Report,
)
from pinch.worker.ipc.mount_root import is_version_path, resolve_path
from pinch.worker.ipc.pins import PINS_VARIABLE, VERSION_VARIABLE, format_pins
from pinch.worker.ipc.settings import AgentSettings
from pinch.worker.ipc.supervisors import TASK_VARIABLE
from pinch.worker.mount.mountpoint import list_mounts
from pinch.worker.outputs.results import ResultsDirectory, decode_report_path, has_entries
from pinch.worker.outputs.state import format_adopt_command
from pinch.worker.run.analysis import Analysis, AnalysisEnd, get_original_environment
from pinch.worker.run.exit_status import RunFacts, decide_exit_status
from pinch.worker.run.hang_detector import END_TIMEOUT_SECONDS, HangDetector
from pinch.worker.run.mounts import RunMounts, escape_text
from pinch.worker.run.notifier import AgentNotifier
from pinch.worker.run.open_files import OutputFiles
from pinch.worker.run.outcome import ReportFile, StudyTask, commit_outcome
from pinch.worker.run.plan import RunPlan, create_environment, create_placeholder_values
from pinch.worker.run.process_tree import check_procfs, describe_processes
from pinch.worker.run.safe_paths import create_safe_path
from pinch.worker.run.status import StatusListener, answer_requests
from pinch.worker.run.supervisor import Job


def check_directories(plan: RunPlan) -> None:
    """Raise UsageError if a directory of the options is under a version's path, or overlaps the results."""
    options = plan.options
    named_paths = [("--output-directory", options.output_directory)]
    named_paths += [("--mount-path", mount.mount_path) for mount in plan.mounts]
    paths = [(name, f"{resolve_path(path)}/") for name, path in named_paths if path]
    if options.results_directory:
        results_path = f"{resolve_path(options.results_directory)}/"
        for name, path in paths:
            if path.startswith(results_path) or results_path.startswith(path):
                raise UsageError(f"neither --results-directory nor {name} may contain the other")
        paths.append(("--results-directory", results_path))
    for name, path in paths:
        if is_version_path(path) and not path.startswith(tuple(f"{item}/" for item in list_mounts())):
            raise UsageError(
                f"{name} cannot be {path}, which is reserved for mounts: choose another directory"
            )


class Launcher:
    def __init__(
        self,
        plan: RunPlan,
        settings: AgentSettings,
        agent: AgentHandle,
        address: str,
        run_id: str,
        stack: contextlib.ExitStack,
    ) -> None:
        """Wait for admission, and mount. `stack` releases what this acquires. Raises PinchError."""
        self._plan, self._settings, self._address = plan, settings, address
        check_procfs()
        check_directories(plan)
        self._gateway = None
        if plan.gateway_protocols:
            from pinch.worker.gateway.process import GatewayProcess

            self._gateway = GatewayProcess(address, "s3" in plan.gateway_protocols)
            stack.callback(self._gateway.stop_server)
        self._mounts = stack.enter_context(RunMounts(plan.mounts))
        self._mounts.start_servers(address, settings, run_id)
        self._notifier = AgentNotifier(address)
        announcement = agent.receive_announcement()
        self._versions = self._open_versions(announcement.version)
        self._inputs = self._collect_inputs()
        options, mount_paths = plan.options, [mount.mount_path for mount in plan.mounts if mount.mount_path]
        self._results = ResultsDirectory(options.results_directory, run_id, options.command, mount_paths)
        stack.callback(self._results.close)
        self._mounts.serve_versions(self._versions, self._inputs)
        if self._gateway:
            self._gateway.serve_version(self._versions[0])
        self._values = create_placeholder_values(
            [version.label for version in self._versions], self._mounts.directories, self._results.path
        )
        self._command = self._expand_command()
        self._listener = StatusListener(address)
        for output in self._mounts.outputs:
            if output.has_earlier_runs:
                self._results.earlier_inputs = output.input_versions
        self._detector = HangDetector(
            announcement.agent_pid,
            list(self._mounts.get_connections()),
            settings.stall_timeout,
            self._gateway.server.pid if self._gateway else 0,
        )

    def _open_versions(self, admitted_version: Version | None) -> list[Version]:
        references = self._plan.references
        if admitted_version and len(references) == 1:
            self._notifier.send_request(OpenVersion(references[0]))
            return [admitted_version]
        channel = self._open_channel()
        return [channel.call(OpenVersion(reference), OpenedVersion).version for reference in references]

    def _open_channel(self) -> Channel:
        channel = Channel(self._address)
        channel.close_descriptors()
        return channel

    def _collect_inputs(self) -> dict[str, str]:
        """Return the manifest digest by label, also for an enclosing run, whose mounts the analysis sees."""
        inputs = {version.label: version.manifest_digest for version in self._versions}
        if enclosing_address := self._settings.enclosing_run.agent_address:
            names = {version.dataset_name for version in self._versions}
            for label, digest in request_launcher_status(enclosing_address).input_versions.items():
                if label.partition("@")[0] not in names:
                    inputs[label] = digest
        return inputs

    def _list_enclosing_addresses(self) -> list[str]:
        addresses = [*self._mounts.owner_addresses, *list_enclosing_addresses()]
        return list(dict.fromkeys(filter(None, [*addresses, self._settings.enclosing_run.agent_address])))

    def _expand_command(self) -> list[str]:
        names = set(self._plan.template.list_placeholders())
        values = {name: create_safe_path(value) for name, value in self._values.items() if name in names}
        self._safe_values = dict(values)
        if gateway := self._gateway:
            values |= {"http": gateway.endpoint.http_url, "s3": gateway.endpoint.s3_url}
        return self._plan.template.expand_placeholders(values)

    def _log_urls(self, log_path: bytes) -> None:
        """The task may pass {url} to a process outside the run, whose reads no one logs."""
        from pinch.worker.ipc.path_log import log_url

        paths = map(os.fsencode, self._plan.template.list_paths_after("url"))
        if not all(log_url(log_path, self._versions[0].dataset_name, path) for path in paths):
            self._notifier.send_request(OpenVersion(self._versions[0].label, has_unlogged_reads=True))

    def _create_job(self, search_paths: dict[str, str]) -> Job:
        labels, directories = [version.label for version in self._versions], self._mounts.directories
        environment = create_environment(get_original_environment() | search_paths, self._values) | {
            AGENT_ADDRESS_VARIABLE: self._address,
            RUNS_VARIABLE: " ".join([*self._list_enclosing_addresses(), self._address]),
            VERSION_VARIABLE: labels[0],
            PINS_VARIABLE: format_pins(self._settings.enclosing_run.pins, self._plan.references, labels),
        }
        if self._settings.path_log:
            environment[TASK_VARIABLE] = "1"
            self._log_urls(self._settings.path_log)
        if gateway := self._gateway:
            environment = gateway.endpoint.create_environment(environment, gateway.has_s3)
        return Job(
            self._command,
            environment,
            self._address,
            self._plan.background_timeout_seconds,
            OutputFiles(
                directories, self._results.path, self._safe_values.get("results", self._results.path)
            ),
            is_task=bool(self._settings.path_log),
        )

    def run_analysis(self, search_paths: dict[str, str], broker: MemoryBroker | None) -> AnalysisEnd:
        """Return once all of the run's processes have ended. `search_paths` has the user's variables."""
        before_exec = functools.partial(self._mounts.prepare_process, self._plan.options.allows_setuid)
        connections = self._mounts.get_connections()
        if self._gateway:
            connections[self._gateway.server.pid] = self._gateway.listener_descriptor
        self._results.mark_started(self._address)
        self._mounts.join_owners()
        try:
            self._analysis = Analysis(self._create_job(search_paths), connections, before_exec)
            end = self._wait_for_end(broker)
        except PinchError:
            self._mounts.leave_owners(None)
            raise
        if end.killed_processes:
            print_notice(f"killed the run's remaining processes: {describe_processes(end.killed_processes)}")
        return end

    def _wait_for_end(self, broker: MemoryBroker | None) -> AnalysisEnd:
        self._listener.enable_signal()
        self._detector.start_thread()
        if broker:
            broker.start_thread()
        return self._analysis.wait_for_end(
            self._answer_requests, self._interrupt_reads, self._has_read_failure
        )

    def _find_inner_run_loss(self, is_final: bool) -> str | None:
        if not self._listener.has_lost_inner_run(is_final):
            return None
        path = self._mounts.get_changed_directory() or (
            has_entries(self._results.path) and self._results.path
        )
        return f"an inner run was killed, and may have left incomplete files under {path}" if path else None

    def _answer_requests(self) -> None:
        if connections := self._listener.accept_requests():
            failure = self._mounts.find_failure() or self._mounts.find_outside_use()
            failure = failure or self._find_inner_run_loss(is_final=False)
            inputs = (self._results.earlier_inputs or {}) | self._inputs
            status = LauncherStatus(
                failure and escape_text(failure),
                True,
                inputs,
                self._mounts.get_changed_directory(),
                self._mounts.mount_paths,
                os.getpid(),
            )
            answer_requests(connections, status)

    def answer_last_requests(self, report: Report) -> None:
        answer_requests(self._listener.accept_requests(), LauncherStatus(report.failure, False, self._inputs))

    def _interrupt_reads(self) -> None:
        self._detector.record_signal()
        self._notifier.send_request(Interrupt())

    def _has_read_failure(self) -> bool:
        try:
            self._open_channel().call(GetFailure(), Done)
        except PinchError:
            return True
        return False

    def _find_enclosing_failure(self) -> str | None:
        try:
            check_runs(self._list_enclosing_addresses())
        except UnavailableError as error:
            return str(error)
        return None

    def finish_run(self, end: AnalysisEnd) -> Report:
        """End the mounts and the agent's run, and judge the run's processes. `commit_outcome` follows."""
        outside_use = self._mounts.find_outside_use()
        self._detector.lower_timeout(END_TIMEOUT_SECONDS)
        self._mounts.detach()  # Saving what was written may read the version.
        gateway_failure = self._gateway.stop_server() if self._gateway else None
        report = finish_agent(self._address, end.exit_status)
        if self._plan.mounts:
            report.cpu_seconds["mount"] = self._mounts.measure_cpu_seconds()
        if self._gateway:
            report.cpu_seconds["gateway"] = self._gateway.cpu_seconds
        server_failure = self._mounts.stop_servers() or gateway_failure
        facts = RunFacts(
            end.exit_status,
            report.failure or server_failure or end.failure or self._find_enclosing_failure(),
            self._mounts.get_write_failure(),
            outside_use,
            end.killed_processes,
            self._plan.options.kills_background,
            self._analysis.find_interruption(),
            self._find_inner_run_loss(is_final=True),
        )
        verdict = decide_exit_status(facts)
        report.status, report.exit_status, report.failure = (
            verdict.status,
            verdict.exit_status,
            verdict.failure,
        )
        report.killed_processes = end.killed_processes
        report.version, report.manifest_digest = self._versions[0].label, self._versions[0].manifest_digest
        report.input_versions = self._inputs | report.input_versions
        self._mounts.prepare_end(report)
        self._results.name_directory(report)
        if verdict.is_output_intact:
            for output in self._mounts.outputs:  # The advice names the directory to which this moves them.
                output.reject_writes(report)
            if advice := describe_adoption(report):
                report.failure = f"{report.failure}. {advice}"
        if report.failure:  # A path may have surrogates, which JSON and MessagePack cannot hold.
            report.failure = escape_text(report.failure)
        return report

    def commit_outcome(self, report: Report, task: StudyTask | None, report_file: ReportFile) -> None:
        commit_outcome(report, self._mounts.outputs, self._results, task, report_file)
        self._mounts.leave_owners(report)


def describe_adoption(report: Report) -> str | None:
    paths = map(decode_report_path, filter(None, (report.output_directory, report.results_directory)))
    commands = [format_adopt_command(path) for path in paths if os.path.isdir(path)]
    return f"If none has, accept the output with: {' && '.join(commands)}" if commands else None
