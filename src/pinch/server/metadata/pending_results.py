"""Presents the uncommitted results of studies to the audit, as versions of a dataset of their own."""

from pinch.model.protocol import Version
from pinch.model.studies import RESULT_LABEL_SUFFIX
from pinch.server.metadata.catalog import Catalog, DatasetSnapshot, VersionRecord
from pinch.server.metadata.task_packs import NO_ROOT

MAX_UNPACKED_STUDY_COUNT = 16


class ResultSnapshot(DatasetSnapshot):
    """Its audit is separate from that of the study's versions, so its damage delays no publish."""


class _ResultVersion(Version, frozen=True):
    @property
    def label(self) -> str:
        return self.message


async def list_pending_results(catalog: Catalog, datasets: list[DatasetSnapshot]) -> list[DatasetSnapshot]:
    """Return none while an earlier release's catalog is being packed: it may have a million task records."""
    if sum(dataset.record.study.needs_packing for dataset in datasets) > MAX_UNPACKED_STUDY_COUNT:
        return []
    tasks = await catalog.load_all_tasks()
    snapshots: list[DatasetSnapshot] = []
    for dataset in datasets:
        dataset_id, versions = dataset.record.dataset_id, {}
        for name, task in tasks.get(dataset_id, {}).items():
            if (result := task.get_pending_result(dataset.record.study)) and result.root != NO_ROOT:
                number = int(result.attempt_id[:15], 16)  # The audit takes it for the manifest's identity.
                label = f"{dataset.name}/{name}{RESULT_LABEL_SUFFIX}"
                version = _ResultVersion(
                    dataset.name, dataset_id, number, result.root, 0, 0, 0, message=label
                )
                versions[number] = VersionRecord(version, 0)
        if versions:
            snapshots.append(ResultSnapshot(dataset.name, dataset.revision, dataset.record, versions))
    return snapshots
