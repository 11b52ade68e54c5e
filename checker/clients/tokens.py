"""Creates and revokes tokens, and uses them before and after."""

import random
from dataclasses import replace
from pathlib import Path

from checker.analysis import IDENTITY_PATH
from checker.load import Load


def use_token(load: Load, config: Path) -> None:
    result = replace(load.pinch, config=config).call("cat", load.herd_version, IDENTITY_PATH)
    load.history.append("token_use", token=config.stem, **result)


def list_token_files(load: Load) -> list[Path]:
    return sorted(load.work_directory.glob("token-*.toml"))


def revoke_token(load: Load, generator: random.Random) -> None:
    config = load.work_directory / f"token-{generator.randrange(1 << 60)}.toml"
    options = (
        "--role",
        "read",
        "--dataset",
        load.herd_dataset,
        "--user",
        config.stem,
        "--days",
        1,
        "--output",
        config,
    )
    if load.history.append("token_creation", **load.pinch.call("token", "create", *options))["status"] != 0:
        config.unlink(missing_ok=True)
        return
    use_token(load, config)
    selector = generator.choice([("--file", config), ("--user", config.stem)])
    load.history.append("revocation", token=config.stem, **load.pinch.call("token", "revoke", *selector))
    use_token(load, config)
    use_token(load, generator.choice(list_token_files(load)))
