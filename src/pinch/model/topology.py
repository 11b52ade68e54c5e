"""Which storage nodes can fail together. journal/placement.md has the reasons for the rules."""

import random
from collections.abc import Callable, Iterable, Mapping

from msgspec.structs import replace

from pinch.model.ownership import MIN_COPY_COUNT, Group, Member

MAX_SAMPLED_PARTITION_COUNT = 4
EARLIEST_MOVE_EPOCH = 2  # The placement of epoch 1 has no sources.
_KEY_FUNCTIONS: dict[str, Callable[[Member], str]] = {
    "machine": lambda member: member.machine_id,
    "host": lambda member: member.host,
    "domain": lambda member: member.failure_domain,
}
# What two replicas must not have in common, strictest first. The last two apply to a cluster on one machine.
_SEPARATION_RULES = (
    ("machine", "host", "domain"),
    ("machine", "host"),
    ("machine", "domain"),
    ("machine",),
    ("host", "domain"),
    ("host",),
)


def count_failure_domains(members: Iterable[Member]) -> int:
    """Count the declared failure domains that accept groups."""
    return len({member.failure_domain for member in members if not member.is_draining})


def count_machines(members: Iterable[Member]) -> int:
    """Count the machines that accept groups. A node that has not reported its machine adds none."""
    return len({member.machine_id for member in members if member.machine_id and not member.is_draining})


def count_partitions(members: list[Member]) -> int:
    """Count the independent copies that the members can hold."""
    pairs = zip(compute_partitions(members), members, strict=True)
    return len({partition for partition, member in pairs if not member.is_draining})


def compute_partitions(members: list[Member]) -> list[int]:
    """Return each member's partition, under the strictest rule that leaves room for two replicas.

    A group's owners are in different partitions. Only members with a known machine select the rule.
    """
    # If those are in one domain, a rule without domains would put both replicas there.
    spans_domains = count_failure_domains(member for member in members if member.machine_id) >= MIN_COPY_COUNT
    for key_names in _SEPARATION_RULES if spans_domains else ():
        partitions = _find_components(members, key_names)
        known_partitions = {
            partition
            for partition, member in zip(partitions, members, strict=True)
            if member.machine_id and not member.is_draining
        }
        if len(known_partitions) >= MIN_COPY_COUNT:
            return partitions
    return _find_components(members, ["domain"])


def sample_independent_nodes(members: list[Member], own_name: str, generator: random.Random) -> list[Member]:
    """Return one live node from each of a few partitions, other than that of the node own_name."""
    partitions = compute_partitions(members)
    candidates = list(zip(partitions, members, strict=True))
    own_partition = next((partition for partition, member in candidates if member.name == own_name), None)
    generator.shuffle(candidates)
    sample = {key: member for key, member in candidates if member.is_live and key != own_partition}
    return list(sample.values())[:MAX_SAMPLED_PARTITION_COUNT]


def update_machine_ids(members: list[Member], reported_ids: Mapping[str, str]) -> list[Member]:
    """Apply reported_ids, by node name. A reboot changes the ID, also for the nodes that have not started."""
    successors = {
        member.machine_id: reported_ids[member.name]
        for member in members
        if member.machine_id and member.name in reported_ids
    }
    successors |= {machine_id: machine_id for machine_id in reported_ids.values()}
    return [
        replace(
            member,
            machine_id=reported_ids.get(member.name) or successors.get(member.machine_id, member.machine_id),
        )
        for member in members
    ]


def find_equivalent_holder(members: list[Member], group: Group, holder: int) -> int:
    """Return a source on the machine or in the failure domain of `holder`, or else `holder`.

    Their copies count as one. An owner from before the move stays distinct, since any such source was its
    co-owner, as in a cluster that grows from one machine. So do holders in a domain that has all owners.
    """
    move_epoch = group.move_epoch or EARLIEST_MOVE_EPOCH
    if group.owners.get(holder, move_epoch) < move_epoch:
        return holder
    holder = _find_source_on_machine(members, group, holder)
    domain = members[holder].failure_domain
    if all(members[owner].failure_domain == domain for owner in group.owners):
        return holder
    return next((source for source in group.sources if members[source].failure_domain == domain), holder)


def _find_source_on_machine(members: list[Member], group: Group, holder: int) -> int:
    """Return a source on the machine of the owner `holder`, or else `holder`.

    Owners that share a machine stay distinct, as in a cluster on one machine. So does the older owner if all
    sources are on its machine: the move is then to separate them.
    """
    machine_id = members[holder].machine_id
    if (
        not machine_id
        or holder not in group.owners
        or (
            group.owners[holder] != max(group.owners.values())
            and all(members[source].machine_id == machine_id for source in group.sources)
        )
        or all(members[owner].machine_id == machine_id for owner in group.owners)
    ):
        return holder
    return next((source for source in group.sources if members[source].machine_id == machine_id), holder)


def find_silent_machine(members: list[Member], silent_names: set[str]) -> set[str]:
    """Return the live nodes of the largest machine on which all are silent, unless they are a majority."""
    machines: dict[str, set[str]] = {}
    for member in members:
        if member.is_live and member.machine_id:
            machines.setdefault(member.machine_id, set()).add(member.name)
    candidates = (
        names for names in machines.values() if names <= silent_names and 2 * len(names) <= len(members)
    )
    return max(candidates, key=len, default=set())


def _find_components(members: list[Member], key_names: Iterable[str]) -> list[int]:
    """Label the connected components, where members that accept groups and share a key are connected."""
    parents = list(range(len(members)))

    def find_root(index: int) -> int:
        while parents[index] != index:
            parents[index] = parents[parents[index]]
            index = parents[index]
        return index

    for name in key_names:
        first_indexes: dict[str, int] = {}
        for index, member in enumerate(members):
            if not member.is_draining and (key := _KEY_FUNCTIONS[name](member)):
                parents[find_root(index)] = find_root(first_indexes.setdefault(key, index))
    return [find_root(index) for index in range(len(members))]
