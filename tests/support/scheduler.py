"""Drives a scheduler whose transfers complete at once."""

from pinch.model.digest import BLOCK_BYTES
from pinch.policy.scheduler.instructions import Fetch, Load, Spill


def complete_instructions(scheduler, completes_spills=True):
    instructions = scheduler.take_instructions()
    for instruction in instructions:
        if isinstance(instruction, Fetch):
            scheduler.complete_blocks(instruction.keys, len(instruction.keys) * BLOCK_BYTES)
        elif isinstance(instruction, Load):
            scheduler.complete_load(instruction.keys, True)
        elif isinstance(instruction, Spill) and completes_spills:
            scheduler.complete_spill(instruction.keys, True)
    return instructions


def read_blocks(scheduler, keys):
    """Make a read with a demand, and return the instructions that it has caused."""
    scheduler.record_read(0, keys)
    scheduler.request_blocks(-1, keys)
    instructions = complete_instructions(scheduler)
    scheduler.release_request(-1)
    return instructions
