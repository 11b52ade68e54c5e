"""Only a command that `sg` or `newgrp` itself runs can miss a mount's files."""

import pytest

from pinch.common.errors import UsageError
from pinch.worker.run.group_changes import check_group_changes

MOUNT_DIRECTORY = "/work space/data"


def list_invocations(script):
    return [(["sh", "job.sh"], script.encode()), (["bash", "-ec", script], b"")]


@pytest.mark.parametrize(
    "script",
    [
        "newgrp daemon <<END\nmkdir shared\nEND\ncat $PINCH_DATA/value\n",
        "newgrp daemon\ncat $PINCH_DATA/value\n",
        'sg daemon -c "mkdir shared" && cat $PINCH_DATA/value\n',
        "sg daemon 'mkdir shared'; cat $PINCH_DATA/value\n",
        "sg daemon -c 'tee shared/log' | wc > $PINCH_DATA/count\n",
        '[ -w . ] || echo "run newgrp daemon first"\ncat $PINCH_DATA/value\n',
        "echo do not use sg daemon with $PINCH_DATA\n",
        "cat $PINCH_DATA/value  # sg daemon -c 'cat $PINCH_DATA/value'\n",
        '"""Usage:\nsg daemon -c \'pinch run study -- ls $PINCH_DATA\'\n"""\nos.environ["PINCH_DATA"]\n',
        "msg daemon $PINCH_DATA\n",
    ],
)
def test_script_that_uses_the_mount_outside_the_group_change_is_accepted(script):
    for command, program in list_invocations(script):
        assert check_group_changes(command, program, [MOUNT_DIRECTORY]) is None


@pytest.mark.parametrize(
    "script",
    [
        "sg daemon -c 'cd /; cat $PINCH_DATA/value'\n",
        '# It\'s needed.\necho start && /usr/bin/sg - daemon \\\n  -c "true\nls \\"$PINCH_DATA\\""\n',
        "newgrp daemon <<'END'\nmkdir shared\ncat $PINCH_DATA/value\nEND\n",
        "newgrp daemon <<-END > log\n\tcat $PINCH_DATA/value\n\tEND\n",
        "newgrp daemon <<< 'cat $PINCH_DATA/value'\n",
        f"count=$(sg daemon -c \"ls '{MOUNT_DIRECTORY}'\")\n",
    ],
)
def test_script_that_uses_the_mount_under_another_group_is_refused(script):
    for command, program in list_invocations(script):
        with pytest.raises(UsageError, match="Change the group first"):
            check_group_changes(command, program, [MOUNT_DIRECTORY])
