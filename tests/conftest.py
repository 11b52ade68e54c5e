"""Shared fixtures."""

import contextlib
import itertools
import os
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

import hypothesis
import pytest

pytest.register_assert_rewrite("tests.support")

from pinch.common.transport.timeouts import TIMEOUT_FACTOR_VARIABLE  # noqa: E402
from tests.support.cluster import Cluster  # noqa: E402
from tests.support.users import NOBODY_ID  # noqa: E402

TIMEOUT_FACTOR = "5"

# pynwb's first import writes a pickle to a shared cache, which a concurrent import would read half written.
os.environ["PYNWB_NO_CACHE_DIR"] = "1"

# Seeded examples, and no limit on the wall time of an example or of its generation.
hypothesis.settings.load_profile("ci")


def is_fault_test(item):
    is_marked = item.get_closest_marker("node_fault") is not None
    return is_marked or item.path.is_relative_to(Path(__file__).with_name("faults"))


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    for item in items:
        if is_fault_test(item):
            item.add_marker(pytest.mark.low_load)


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_setup(item):
    """Fault tests have the product's timeouts. In the others, a slow node must not count as a failed one."""
    os.environ[TIMEOUT_FACTOR_VARIABLE] = "1" if is_fault_test(item) else TIMEOUT_FACTOR


@pytest.fixture(scope="session", autouse=True)
def isolate_user_state(tmp_path_factory):
    """Keep the tests' runs out of the user's history."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("XDG_STATE_HOME", str(tmp_path_factory.mktemp("state")))
        yield


@pytest.fixture(scope="session", autouse=True)
def session_mount_root():
    """The mount root of fixtures that outlast a test. Unlike `tmp_path`, every user can write to it."""
    directory = Path(tempfile.mkdtemp(prefix="pinch-root-", dir="/tmp"))
    directory.chmod(0o1777)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PINCH_MOUNT_ROOT", str(directory))
        yield directory
    subprocess.run(["rm", "--recursive", "--force", "--one-file-system", directory])


@pytest.fixture(autouse=True)
def mount_root(session_mount_root):
    """A private $PINCH_MOUNT_ROOT, so that no test's runs share a path with another test's."""
    directory = Path(tempfile.mkdtemp(prefix="", dir=session_mount_root))
    directory.chmod(0o1777)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PINCH_MOUNT_ROOT", str(directory))
        yield directory


@pytest.fixture(scope="session", autouse=True)
def restore_child_signal_actions():
    """nohup and a shell's `&` make children inherit ignored signals. A handler is not inherited."""
    for signal_number in (signal.SIGHUP, signal.SIGINT, signal.SIGQUIT):
        if signal.getsignal(signal_number) == signal.SIG_IGN:
            signal.signal(signal_number, lambda *_: None)


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    """One cluster for all tests of an xdist worker. Publish under new names, and inject no faults."""
    with contextlib.ExitStack() as stack:
        with pytest.MonkeyPatch.context() as patch:  # A fault test may be the first to request it.
            patch.setenv(TIMEOUT_FACTOR_VARIABLE, TIMEOUT_FACTOR)
            shared_cluster = stack.enter_context(Cluster(tmp_path_factory.mktemp("cluster")))
        yield shared_cluster
    shutil.rmtree(shared_cluster.directory)


@pytest.fixture
def create_cluster(tmp_path):
    """A function that takes Cluster's options and starts a cluster for this test alone."""
    indexes = itertools.count()
    with contextlib.ExitStack() as stack:

        def start_private_cluster(*arguments, **options):
            directory = tmp_path / f"cluster-{next(indexes)}"
            for name in ("data", "sources"):
                stack.callback(shutil.rmtree, directory / name, ignore_errors=True)
            return stack.enter_context(Cluster(directory, *arguments, **options))

        yield start_private_cluster


@pytest.fixture
def job_directory():
    directory = Path(tempfile.mkdtemp(dir="/var/tmp"))
    os.chown(directory, NOBODY_ID, NOBODY_ID)
    yield directory
    shutil.rmtree(directory)


@pytest.fixture
def on_node(tmp_path):
    """A command prefix for a mount namespace whose /dev/fuse has the mode that udev gives it, 0666."""
    script = """set -e
        mount -t tmpfs none "$0"
        mknod -m 666 "$0/fuse" c 10 229
        mount --bind "$0/fuse" /dev/fuse
        echo ready; exec cat"""
    command = ["unshare", "--mount", "sh", "-c", script, tmp_path]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        assert holder.stdout.readline()
        yield ["nsenter", f"--target={holder.pid}", "--mount", "--wd"]
