"""Runs of different versions share a dask cluster. Each gets its own version, or an error."""

import re
import subprocess
import sys
import textwrap

import pytest

from tests.libraries.test_travelling_pins import publish_arrays, publish_first_version, publish_second_version
from tests.support.cluster import create_dataset_name
from tests.support.runs import Analysis, run_script, write_script
from tests.support.waiting import TIMEOUT_SECONDS, wait_until

PREAMBLE = """
    import os, subprocess, sys, {modules}, fsspec, pytest

    name, scheduler_path = sys.argv[1:3]
    url = f"pinch://{{name}}/number"
    client = distributed.Client(scheduler_file=scheduler_path, timeout=120)

    def read_url(url):
        with fsspec.open(url) as file:
            return int(file.read())
"""
HOST_CLUSTER = """
    import sys, distributed, pinch

    if __name__ == "__main__":
        pinch.open(sys.argv[1])
        options = {"dashboard_address": "127.0.0.1:0", "protocol": "tcp", "host": "127.0.0.1"}
        options["scheduler_kwargs"] = {"scheduler_file": sys.argv[2], "dashboard": False}
        with distributed.LocalCluster(n_workers=1, processes=sys.argv[3] == "True", **options):
            print("ready", flush=True)
            sys.stdin.read()
"""


def create_client(code, modules="distributed, pinch"):
    return textwrap.dedent(PREAMBLE.format(modules=modules)) + textwrap.dedent(code) + "client.close()\n"


def find_usage_error(stderr, text):
    """A traceback's source lines can also contain `text`, so only the exception's line counts."""
    return re.search(rf"^pinch\.common\.errors\.UsageError: .*{re.escape(text)}", stderr, re.MULTILINE)


def check_refusal(result, text):
    assert (result.returncode, result.stdout) == (1, ""), result.stderr
    assert find_usage_error(result.stderr, text), result.stderr


@pytest.fixture
def name(cluster):
    publish_second_version(cluster, name := publish_first_version(cluster))
    return name


@pytest.fixture
def worker_variables():
    return {}


@pytest.fixture
def scheduler_path(cluster, tmp_path, worker_variables):
    """The scheduler and its worker belong to no run."""
    path = tmp_path / "scheduler.json"
    options = [
        "--scheduler-file",
        path,
        "--host=127.0.0.1",
        "--no-dashboard",
        "--dashboard-address=127.0.0.1:0",
    ]
    processes = [
        subprocess.Popen(
            [sys.executable, "-m", "dask", *words, *options],
            env=cluster.environment | worker_variables,
            cwd=tmp_path,
        )
        for words in (["scheduler", "--port=0"], ["worker", "--no-nanny", "--nthreads=2"])
    ]
    try:
        wait_until(path.exists)
        yield path
    finally:
        for process in processes:
            process.kill()
            process.wait()


@pytest.mark.parametrize("modules", ["distributed, pinch", "pinch, distributed"])
def test_standing_worker_reads_the_version_of_each_client_or_refuses(
    cluster, tmp_path, name, scheduler_path, modules
):
    code = """
        def submit_read(url):
            with distributed.worker_client() as task_client:
                return task_client.submit(read_url, url, pure=False).result()

        print(*(client.submit(function, url, pure=False).result() for function in (read_url, submit_read)))
    """
    arguments = [name, scheduler_path]
    code = create_client(code, modules)
    result = Analysis(cluster, f"{name}@1", code, tmp_path, ["--no-mount"], arguments).finish()
    assert (result.exit_status, result.stdout) == (0, "1 1\n"), result.stderr
    result = Analysis(cluster, f"{name}@2", code, tmp_path, ["--no-mount"], arguments).finish(1)
    assert result.stdout == "" and find_usage_error(result.stderr, f"has pinned {name}@1"), result.stderr
    result = run_script(cluster, code, tmp_path, *arguments)
    check_refusal(result, f"write {name}@NUMBER")


def test_standing_worker_reads_no_other_version_by_number(cluster, tmp_path, name, scheduler_path):
    code = """
        pinch.open(f"{name}@2")
        with pytest.raises(pinch.UsageError, match=f"reads {name}@1, but .* has pinned {name}@2"):
            client.submit(read_url, f"pinch://{name}@1/number").result()
        assert client.submit(read_url, url).result() == 2
    """
    result = run_script(cluster, create_client(code), tmp_path, name, scheduler_path)
    assert result.returncode == 0, result.stderr


def test_io_threads_of_zarr_read_the_version_of_the_client(cluster, tmp_path, scheduler_path):
    name = create_dataset_name()
    for value in (1, 2):
        publish_arrays(cluster, tmp_path / "source", value, name)
    code = """
        import xarray
        pinch.open(f"{name}@1")
        urls = [f"pinch://{name}/power.zarr"] * 2
        data = xarray.open_mfdataset(urls, engine="zarr", parallel=True, combine="nested", concat_dim="time")
        print(float(data.power.mean()))
    """
    result = run_script(cluster, create_client(code), tmp_path, name, scheduler_path)
    assert (result.returncode, result.stdout) == (0, "1.0\n"), result.stderr


@pytest.mark.parametrize(
    "expression",
    ["client.submit(read_url, url)", "client.compute(dask.delayed(read_url, pure=True)(url))"],
)
def test_scheduler_reuses_no_result_of_another_version(cluster, tmp_path, name, scheduler_path, expression):
    code = f"""
        import dask
        environment = dict(os.environ)
        pinch.open(f"{{name}}@{{sys.argv[3]}}")
        future = {expression}  # The scheduler keeps the result while this exists.
        print(future.result(), flush=True)
        for version in sys.argv[4:]:
            exit_status = subprocess.call([sys.executable, *sys.argv[:3], version], env=environment)
            assert exit_status == int(version == "2")
            assert client.submit(lambda value: value + 1, future, pure=False).result() == 2
            assert future.result() == 1
    """
    result = run_script(cluster, create_client(code), tmp_path, name, scheduler_path, "1", "1", "2")
    assert (result.returncode, result.stdout) == (0, "1\n1\n"), result.stderr
    assert find_usage_error(result.stderr, f"has tasks of {name}@1"), result.stderr


@pytest.mark.parametrize("has_processes", [True, False])
def test_cluster_of_another_script_reads_the_version_of_the_client_or_refuses(
    cluster, tmp_path, name, has_processes
):
    path = tmp_path / "scheduler.json"
    command = [sys.executable, write_script(tmp_path, HOST_CLUSTER), f"{name}@1", path, str(has_processes)]
    pipes = dict.fromkeys(("stdin", "stdout"), subprocess.PIPE)
    code = """
        for reference in sys.argv[3:]:
            pinch.open(reference)
        print(client.submit(read_url, url, pure=False).result())
    """
    with subprocess.Popen(command, env=cluster.environment, cwd=tmp_path, text=True, **pipes) as host:
        assert host.stdout.readline() == "ready\n"
        first, second, unpinned = (
            run_script(cluster, create_client(code), tmp_path, name, path, *references)
            for references in ([f"{name}@1"], [f"{name}@2"], [])
        )
        without_import = run_script(cluster, create_client(code, "distributed"), tmp_path, name, path)
        code = """
            print(client.submit(read_url, f"pinch://{name}@1/number").result(), "pinch" in sys.modules)
        """
        by_number = run_script(cluster, create_client(code, "distributed"), tmp_path, name, path)
        host.communicate(timeout=TIMEOUT_SECONDS)
    assert host.returncode == 0
    assert (first.returncode, first.stdout) == (0, "1\n"), first.stderr
    check_refusal(second, f"has pinned {name}@1")
    check_refusal(unpinned, f"write {name}@NUMBER")
    check_refusal(without_import, f"write {name}@NUMBER")
    assert (by_number.returncode, by_number.stdout) == (0, "1 False\n"), by_number.stderr


@pytest.mark.parametrize("has_processes", [True, False])
def test_own_cluster_resolves_a_name_that_the_script_has_not_opened(cluster, tmp_path, name, has_processes):
    code = """
        import sys, pinch, distributed

        if __name__ == "__main__":
            options = {"dashboard_address": "127.0.0.1:0", "host": "127.0.0.1", "protocol": "tcp"}
            options |= {"timeout": 120, "scheduler_kwargs": {"dashboard": False}}
            with distributed.Client(n_workers=1, processes=sys.argv[2] == "True", **options) as client:
                print(client.submit(lambda name: pinch.open(name).version, sys.argv[1]).result())
    """
    result = run_script(cluster, code, tmp_path, name, str(has_processes))
    assert (result.returncode, result.stdout) == (0, f"{name}@2\n"), result.stderr


@pytest.mark.parametrize(
    "function",
    [
        "read_url",
        "lambda url: int(subprocess.check_output([sys.executable, '-m', 'pinch', 'cat', url[8:]]))",
    ],
)
def test_client_that_never_imports_pinch_gets_no_result_of_another_version(
    cluster, tmp_path, name, scheduler_path, function
):
    first_code = f"""
        future = client.submit({function}, url, key="same-key")
        print(future.result(), flush=True)
        input()
    """
    arguments = [name, scheduler_path]
    script_path = write_script(tmp_path, create_client(first_code))
    environment = cluster.environment | {"PINCH_VERSION": f"{name}@1"}
    pipes = dict.fromkeys(("stdin", "stdout"), subprocess.PIPE)
    with subprocess.Popen(
        [sys.executable, script_path, *arguments], env=environment, text=True, **pipes
    ) as first:
        assert first.stdout.readline() == "1\n"
        code = create_client('print(client.submit(read_url, url, key="same-key").result())\n', "distributed")
        result = Analysis(cluster, f"{name}@2", code, tmp_path, ["--no-mount"], arguments).finish(1)
        first.communicate("\n", TIMEOUT_SECONDS)
    assert first.returncode == 0
    assert result.stdout == "" and find_usage_error(result.stderr, f"has not resolved {name}"), result.stderr


def test_function_with_a_url_as_text_gets_no_result_of_another_version(cluster, tmp_path):
    name = cluster.publish_files({"number": b"1"}).dataset_name
    cluster.publish_files({"number": b"2"}, name)
    code = """
        import os, subprocess, sys, distributed, fsspec, pinch

        def read_url(url):
            with fsspec.open(url) as file:
                return int(file.read())

        def submit_read(client, version):
            url = f"pinch://{sys.argv[1]}/number"
            pinch.open(f"{sys.argv[1]}@{version}")
            assert read_url(url) == version
            future = client.submit(read_url, url)
            print(future.key, future.result(), flush=True)
            return future

        if len(sys.argv) == 3:
            with distributed.Client(sys.argv[2], timeout=120) as client:
                submit_read(client, 2)
        else:
            environment = dict(os.environ)
            options = {"dashboard_address": None, "protocol": "tcp", "host": "127.0.0.1"}
            with distributed.Client(processes=False, timeout=120, **options) as client:
                future = submit_read(client, 1)  # The scheduler keeps the result while this exists.
                command = [sys.executable, *sys.argv, client.scheduler.address]
                sys.exit(subprocess.run(command, env=environment).returncode)
    """
    result = run_script(cluster, code, tmp_path, name)
    lines = result.stdout.splitlines()
    assert lines and lines[0].endswith(" 1"), result.stderr
    assert (result.returncode, len(lines)) == (1, 1), result.stderr
    assert find_usage_error(result.stderr, f"has tasks of {name}@1"), result.stderr


# The second client starts while a task of the first is running.
RUN_BESIDE_TASK = """
    environment = dict(os.environ)
    started, released = distributed.Event("started"), distributed.Event("released")
    if sys.argv[3] == "first":
        for reference in sys.argv[4:]:
            pinch.open(reference)
        future = client.submit(lambda: (started.set(), released.wait()))
        started.wait()
        exit_status = subprocess.call([sys.executable, *sys.argv[:3], "second"], env=environment)
        released.set()
        future.result()
        client.close()
        sys.exit(exit_status)
    pinch.open(name)
"""


def test_actor_and_client_run_take_no_version_from_the_task_of_another_client(
    cluster, tmp_path, scheduler_path
):
    name = create_dataset_name()
    for value in (1, 2):
        publish_arrays(cluster, tmp_path / "source", value, name)
    code = """
    def read_zarr():
        import zarr
        return int(zarr.open(f"pinch://{name}/power.zarr/power", mode="r")[0])

    def get_version():
        return pinch.open(name).version

    class Reader:
        def get_version(self):
            return get_version()

        def submit_read(self):
            return distributed.get_client().submit(get_version, pure=False).result()

    for function in (get_version, read_zarr):
        with pytest.raises(pinch.UsageError, match="does not know which version"):
            client.run(function)
    actor = client.submit(Reader, actor=True).result()
    print(actor.submit_read().result(), actor.get_version().result())
    """
    code = create_client(RUN_BESIDE_TASK + code)
    result = run_script(cluster, code, tmp_path, name, scheduler_path, "first", f"{name}@1")
    assert (result.returncode, result.stdout) == (0, f"{name}@2 {name}@2\n"), result.stderr


def test_zarr_read_ignores_the_task_of_another_client(cluster, tmp_path, scheduler_path):
    publish_arrays(cluster, tmp_path / "source", 2, name := create_dataset_name())
    code = """
    import zarr
    print(client.submit(lambda: int(zarr.open(f"pinch://{name}/power.zarr/power", mode="r")[0])).result())
    """
    result = run_script(
        cluster, create_client(RUN_BESIDE_TASK + code), tmp_path, name, scheduler_path, "first"
    )
    assert (result.returncode, result.stdout) == (0, "2\n"), result.stderr


def test_scheduler_refuses_a_task_that_depends_on_a_refused_key(cluster, tmp_path, name, scheduler_path):
    code = """
        import dask.bag
        environment = dict(os.environ)
        pinch.open(f"{name}@{sys.argv[3]}")
        futures = client.map(read_url, [url])
        bag = dask.bag.from_sequence([url]).map(read_url).persist()
        if sys.argv[3] == "1":
            print(client.submit(sum, futures, pure=False).result(), *bag.compute(), flush=True)
            subprocess.run([sys.executable, *sys.argv[:3], "2"], env=environment, check=True)
        else:
            for compute in (client.submit(sum, futures).result, bag.sum().compute):
                with pytest.raises(pinch.UsageError, match=f"has tasks of {name}@1"):
                    compute()
    """
    result = run_script(cluster, create_client(code), tmp_path, name, scheduler_path, "1")
    assert (result.returncode, result.stdout) == (0, "1 1\n"), result.stderr


@pytest.mark.parametrize(
    ("host_modules", "version", "is_finished", "expected_error"),
    [
        ("pinch", 1, True, "has tasks of {name}@2"),
        ("os", 1, True, "has tasks of {name}@2"),
        ("pinch", 1, False, "has not yet resolved {name}"),
        ("pinch", 2, True, ""),
    ],
)
def test_scheduler_compares_a_version_that_the_workers_of_its_script_resolve(
    cluster, tmp_path, name, host_modules, version, is_finished, expected_error
):
    guest_code = f"""
        pinch.open(f"{{name}}@{version}")
        print(client.submit(read_url, url, key="same-key").result())
    """
    (tmp_path / "guest.py").write_text(create_client(guest_code))
    code = f"""
        import subprocess, sys, time, distributed, fsspec, {host_modules}

        def read_url(url):
            with fsspec.open(url) as file:
                return int(file.read())

        if __name__ == "__main__":
            options = dict(dashboard_address="127.0.0.1:0", host="127.0.0.1", timeout=120)
            options["scheduler_kwargs"] = dict(scheduler_file=sys.argv[3], dashboard=False)
            with distributed.Client(n_workers={int(is_finished)}, **options) as client:
                future = client.submit(read_url, f"pinch://{{sys.argv[2]}}/number", key="same-key")
                assert not {is_finished} or future.result() == 2
                while "same-key" not in client.cluster.scheduler.tasks:
                    time.sleep(0.01)
                exit_status = subprocess.call([sys.executable, *sys.argv[1:]], timeout={2 * TIMEOUT_SECONDS})
                assert exit_status == {int(bool(expected_error))}
    """
    result = run_script(cluster, code, tmp_path, tmp_path / "guest.py", name, tmp_path / "scheduler.json")
    assert (result.returncode, result.stdout) == (0, "" if expected_error else "2\n"), result.stderr
    has_error = bool(find_usage_error(result.stderr, expected_error.format(name=name)))
    assert has_error == bool(expected_error), result.stderr


@pytest.mark.parametrize(
    "statement",
    [
        "subprocess.run([sys.executable, '-c', f'import pinch; print(pinch.open({name!r}).version[-1])'], "
        "stdout=open(path, 'w'))",
        "os.system(f'{sys.executable} -m pinch cat {name}/number > {path}')",
    ],
)
def test_program_of_a_task_reads_the_version_of_the_client(
    cluster, tmp_path, name, scheduler_path, statement
):
    code = f"""
        pinch.open(f"{{name}}@1")

        def run_program(path):
            {statement}

        client.submit(run_program, sys.argv[3]).result()
    """
    result = run_script(cluster, create_client(code), tmp_path, name, scheduler_path, tmp_path / "output")
    assert result.returncode == 0, result.stderr
    assert (tmp_path / "output").read_text().strip() == "1"


def test_program_of_a_task_keeps_the_default_dataset_of_its_worker(cluster, tmp_path, name, scheduler_path):
    code = """
        def run_program():
            os.environ["PINCH_VERSION"] = f"{name}@1"  # As in a worker that the run has submitted.
            code = "import pinch; print(pinch.open().version)"
            return subprocess.check_output([sys.executable, "-c", code])

        pinch.open(f"{name}@1")
        pinch.open(sys.argv[3])
        print(client.submit(run_program).result().decode(), end="")
    """
    result = run_script(
        cluster, create_client(code), tmp_path, name, scheduler_path, publish_first_version(cluster)
    )
    assert (result.returncode, result.stdout) == (0, f"{name}@1\n"), result.stderr


@pytest.mark.parametrize("earlier_urls", ["[]", "[f'pinch://{name}@2/number']"])
def test_process_pool_of_a_task_refuses_a_name_as_text(cluster, tmp_path, name, scheduler_path, earlier_urls):
    """A pool can outlast its task, and the worker may have opened the version of an earlier client."""
    code = f"""
        import joblib

        def read_in_pool(url):
            return joblib.Parallel(2)([joblib.delayed(read_url)(url)])[0]

        client.run(lambda: [read_url(url) for url in {earlier_urls}])
        pinch.open(f"{{name}}@1")
        with pytest.raises(pinch.UsageError, match=f"write {{name}}@NUMBER"):
            client.submit(read_in_pool, url).result()
        future = client.submit(read_in_pool, f"pinch://{{name}}@1/number")
        if not {earlier_urls}:
            assert future.result() == 1
        else:
            with pytest.raises(pinch.UsageError, match=f"has pinned {{name}}@2"):
                future.result()
        client.run(lambda: joblib.externals.loky.get_reusable_executor().shutdown())
    """
    result = run_script(cluster, create_client(code), tmp_path, name, scheduler_path)
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize(
    "words",
    [
        "-m pinch cat {name}/number",
        "-c \"import pinch; print(pinch.open('{name}').version[-1])\"",
        "-m pinch run --no-mount {name} -- {python} -m pinch cat {name}/number",
    ],
)
def test_program_that_native_code_starts_reads_the_version_of_the_client(
    cluster, tmp_path, name, scheduler_path, words
):
    """`Client.run` has no client, and must not get the pins of a task that has ended."""
    code = """
        import ctypes

        def run_program(command):
            assert ctypes.CDLL(None).system(command.encode()) == 0

        pinch.open(f"{name}@1")
        client.submit(run_program, sys.argv[3]).result()
        client.run(run_program, sys.argv[3])
    """
    command = f"{sys.executable} {words.format(name=name, python=sys.executable)} >> {tmp_path / 'output'}"
    result = run_script(cluster, create_client(code), tmp_path, name, scheduler_path, command)
    assert result.returncode == 0, result.stderr
    assert (tmp_path / "output").read_text().replace("\n", "") == "12"


def test_scheduler_of_dask_2024_refuses_a_dependency_of_another_version():
    """Its tasks are tuples, and it passes their dependencies as an argument."""
    code = """
        import types, distributed

        distributed.Scheduler._create_taskstate_from_graph = lambda *_, **__: print("created")
        import pinch

        annotations = {"pinch": "first/study:study@1:"}
        task = types.SimpleNamespace(annotations=annotations, run_spec=(int,), state="memory")
        scheduler = types.SimpleNamespace(tasks={"read": task})
        scheduler.client_send = lambda _, report: print(report["op"])
        graph = {"dsk": {"sum": (sum, ["read"])}, "dependencies": {"sum": {"read"}}, "keys": {"sum"}}
        distributed.Scheduler._create_taskstate_from_graph(
            scheduler, client="second", global_annotations={"pinch": "second/study:study@2:"}, **graph
        )
    """
    result = subprocess.run([sys.executable, "-c", textwrap.dedent(code)], capture_output=True, text=True)
    assert (result.returncode, result.stdout) == (0, "task-erred\n"), result.stderr


def test_program_of_a_task_reads_no_version_of_an_earlier_client(cluster, tmp_path, name, scheduler_path):
    code = """
        pinch.open(f"{name}@1")
        print(client.submit(read_url, url).result())
    """
    result = run_script(cluster, create_client(code), tmp_path, name, scheduler_path)
    assert (result.returncode, result.stdout) == (0, "1\n"), result.stderr
    code = """
        command = [sys.executable, "-m", "pinch", "cat", f"{name}/number"]
        print(int(client.submit(subprocess.check_output, command).result()), read_url(url))
    """
    result = run_script(cluster, create_client(code), tmp_path, name, scheduler_path)
    assert (result.returncode, result.stdout) == (0, "2 2\n"), result.stderr


@pytest.mark.parametrize("attribute", ["environ", "environb"])
def test_program_with_an_earlier_copy_of_the_environment_reads_the_version_of_the_client(
    cluster, tmp_path, name, scheduler_path, attribute
):
    code = f"""
        def run_program():
            environment = dict(os.{attribute})
            command = [sys.executable, "-m", "pinch", "cat", f"{{name}}/number"]
            return read_url(url), int(subprocess.check_output(command, env=environment))

        pinch.open(f"{{name}}@1")
        print(*client.submit(run_program).result())
    """
    result = run_script(cluster, create_client(code), tmp_path, name, scheduler_path)
    assert (result.returncode, result.stdout) == (0, "1 1\n"), result.stderr


@pytest.mark.parametrize("nanny_option", ["--nanny", "--no-nanny"])
def test_process_pool_finds_the_run_of_a_worker_with_an_overwritten_initial_environment(
    cluster, tmp_path, name, nanny_option
):
    """Like setproctitle, the worker copies its environment and clears the memory of /proc/PID/environ."""
    (tmp_path / "start.py").write_text(
        textwrap.dedent("""
            import ctypes, os, pathlib, sys, distributed.cli.dask_worker

            if __name__ == "__main__":
                os.environ.update(os.environ)
                start, end = map(int, pathlib.Path("/proc/self/stat").read_text().split()[-3:-1])
                ctypes.memset(start, 0, end - start)
                sys.argv[1:3] = []
                distributed.cli.dask_worker.main()
        """)
    )
    code = """
        import subprocess, sys, distributed, joblib, pinch

        def get_version(name):
            return pinch.open(name).version

        def get_versions_in_pool(name):
            try:
                return get_version(name), *joblib.Parallel(2)([joblib.delayed(get_version)(name)])
            finally:
                joblib.externals.loky.get_reusable_executor().shutdown()

        name, start_path, nanny_option = sys.argv[1:]
        pinch.open(f"{name}@1")
        options = {"dashboard_address": None, "host": "127.0.0.1", "timeout": 120}
        with distributed.Client(n_workers=0, **options) as client:
            command = [sys.executable, start_path, "dask", "worker", client.scheduler.address, nanny_option]
            command += ["--host=127.0.0.1", "--no-dashboard", "--dashboard-address=127.0.0.1:0"]
            with subprocess.Popen(["env", "DASK_DISTRIBUTED__WORKER__DAEMON=False", *command]) as worker:
                try:
                    print(*client.submit(get_versions_in_pool, name).result())
                finally:
                    worker.terminate()
    """
    result = run_script(cluster, code, tmp_path, name, tmp_path / "start.py", nanny_option)
    assert (result.returncode, result.stdout) == (0, f"{name}@1 {name}@1\n"), result.stderr


@pytest.mark.parametrize(("other_version", "expected_output"), [(None, "2 b''"), (2, "2 b''"), (1, "0 b'1'")])
def test_program_that_a_thread_starts_beside_another_client_reads_no_other_version(
    cluster, tmp_path, name, scheduler_path, other_version, expected_output
):
    code = """
    from concurrent.futures import ThreadPoolExecutor

    def run_program():
        command = [sys.executable, "-m", "pinch", "cat", f"{name}/number"]
        with ThreadPoolExecutor() as pool:
            assert pool.submit(subprocess.check_output, ["echo", "text"]).result() == b"text\\n"
            return pool.submit(subprocess.run, command, capture_output=True).result()

    result = client.submit(run_program).result()
    assert result.returncode == 0 or f"write {name}@NUMBER" in result.stderr.decode(), result
    print(result.returncode, result.stdout, end="")
    """
    code = RUN_BESIDE_TASK.replace("pinch.open(name)", 'pinch.open(f"{name}@1")') + code
    references = [f"{name}@{other_version}"] if other_version else []
    result = run_script(cluster, create_client(code), tmp_path, name, scheduler_path, "first", *references)
    assert (result.returncode, result.stdout) == (0, expected_output), result.stderr


def test_scheduler_shares_a_persisted_graph_with_a_client_of_a_further_dataset(cluster, tmp_path, name):
    """The scheduler has released the graph's intermediate results."""
    code = """
        import os, subprocess, sys, dask, distributed, pinch

        if __name__ == "__main__":
            environment = dict(os.environ)
            version = dask.delayed(str, pure=True)(pinch.open(sys.argv[1]).version)
            result = dask.delayed(str.upper, pure=True)(version)
            if len(sys.argv) == 4:
                pinch.open(sys.argv[2])
                with distributed.Client(sys.argv[3], timeout=120):
                    print(result.compute())
            else:
                options = dict(dashboard_address=None, host="127.0.0.1", timeout=120)
                with distributed.Client(n_workers=1, **options) as client:
                    distributed.wait(persisted := result.persist())
                    assert client.cluster.scheduler.tasks[version.key].state == "released"
                    command = [sys.executable, *sys.argv, client.scheduler.address]
                    subprocess.run(command, env=environment, check=True)
    """
    result = run_script(cluster, code, tmp_path, name, publish_first_version(cluster))
    assert (result.returncode, result.stdout) == (0, f"{name}@2\n".upper()), result.stderr


def test_program_of_a_task_reads_no_version_of_an_earlier_clients_program(
    cluster, tmp_path, name, scheduler_path
):
    code = """
        pinch.open(name)
        client.submit(read_url, url).result()
        command = [sys.executable, "-m", "pinch", "cat", f"{sys.argv[3]}/number"]
        print(int(client.submit(subprocess.check_output, command, pure=False).result()))
    """
    other_name = publish_first_version(cluster)
    first = run_script(cluster, create_client(code), tmp_path, name, scheduler_path, other_name)
    publish_second_version(cluster, other_name)
    second = run_script(cluster, create_client(code), tmp_path, name, scheduler_path, other_name)
    assert (first.returncode, first.stdout) == (0, "1\n"), first.stderr
    assert (second.returncode, second.stdout) == (0, "2\n"), second.stderr


def test_client_without_a_pin_shares_only_results_that_resolved_no_name(
    cluster, tmp_path, name, scheduler_path
):
    """It may also use a result that the other client has published on the scheduler."""
    code = """
        import dask, dask.bag
        environment = dict(os.environ)
        released = distributed.Event("released")

        def read_later(url):
            released.wait()
            return read_url(url)

        def submit_tasks():
            total = dask.delayed(sum, pure=True)([dask.delayed(read_url, pure=True)(url)])
            futures = [client.submit(abs, -5), client.submit(read_url, f"pinch://{name}@1/number")]
            return [*futures, client.compute(total), client.submit(read_later, url, key="pending")]

        if len(sys.argv) == 3:
            pinch.open(f"{name}@1")
            *finished_futures, pending_future = submit_tasks()
            assert client.gather(finished_futures) == [5, 1, 1]
            client.publish_dataset(numbers=dask.bag.from_sequence([url]).map(read_url).persist())
            subprocess.run([sys.executable, *sys.argv, "second"], env=environment, check=True)
            released.set()
            print(pending_future.result())
        else:
            futures = submit_tasks()
            for future in futures[2:]:
                with pytest.raises(pinch.UsageError, match=f"has not resolved {name}"):
                    future.result(timeout=120)
            print(*client.gather(futures[:2]), client.get_dataset("numbers").sum().compute(), flush=True)
    """
    result = run_script(cluster, create_client(code), tmp_path, name, scheduler_path)
    assert (result.returncode, result.stdout) == (0, "5 1 1\n1\n"), result.stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="F205: only the worker runs code of Pinch")
def test_client_reads_no_version_of_a_host_if_neither_imports_pinch(cluster, tmp_path, name):
    path, directories = tmp_path / "scheduler.json", [tmp_path / "host", tmp_path / "client"]
    for directory in directories:
        directory.mkdir()
    host_code = HOST_CLUSTER.replace(", pinch", "").replace("pinch.open(sys.argv[1])", "")
    host = Analysis(cluster, f"{name}@1", host_code, directories[0], ["--no-mount"], [name, path, "True"])
    host.process.stdout.readline()
    code = create_client("print(client.submit(read_url, url).result())\n", "distributed")
    client = Analysis(cluster, f"{name}@2", code, directories[1], ["--no-mount"], [name, path]).process
    stdout, stderr = client.communicate(timeout=2 * TIMEOUT_SECONDS)
    host.process.communicate(timeout=TIMEOUT_SECONDS)
    if not stdout and not find_usage_error(stderr, name):
        pytest.fail(f"the client neither read nor was refused: {stderr}")
    assert stdout != "1\n"


@pytest.mark.parametrize(
    "expression",
    [
        "os.waitpid(os.posix_spawn(command[0], command, os.environ), 0)",
        "os.spawnve(os.P_WAIT, command[0], command, os.environ)",
    ],
)
def test_program_with_an_explicit_environment_reads_the_version_of_the_client(
    cluster, tmp_path, name, scheduler_path, expression
):
    code = f"""
        command = ["/bin/sh", "-c", f"{{sys.executable}} -m pinch cat {{name}}/number > {tmp_path}/output"]
        pinch.open(f"{{name}}@1")
        client.submit(lambda: {expression}).result()
    """
    result = run_script(cluster, create_client(code), tmp_path, name, scheduler_path)
    assert (result.returncode, (tmp_path / "output").read_text()) == (0, "1"), result.stderr


def submit_program_from_two_clients(cluster, tmp_path, name, scheduler_path, command):
    """The first client has pinned version 1 and holds the result. The second has not imported pinch."""
    statement = f"future = client.submit(subprocess.check_output, {command!r}); future.result()\n"
    code = f"""
        pinch.open(f"{{name}}@1")
        {statement}
        sys.exit(subprocess.call([sys.executable, "-c", sys.argv[3], name, scheduler_path], env={{}}))
    """
    arguments = name, scheduler_path, create_client(statement, "distributed")
    return run_script(cluster, create_client(code), tmp_path, *arguments)


def test_result_of_a_program_that_reads_a_name_is_not_shared(cluster, tmp_path, name, scheduler_path):
    command = [sys.executable, "-m", "pinch", "cat", f"{name}/number"]
    result = submit_program_from_two_clients(cluster, tmp_path, name, scheduler_path, command)
    check_refusal(result, "has not resolved")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a worker cannot observe its programs' reads")
def test_result_of_a_program_that_reads_no_dataset_is_shared(cluster, tmp_path, name, scheduler_path):
    result = submit_program_from_two_clients(cluster, tmp_path, name, scheduler_path, ["echo"])
    if result.returncode and not find_usage_error(result.stderr, "has not resolved"):
        pytest.fail(f"the second client neither succeeded nor was refused: {result.stderr}")
    assert result.returncode == 0


EARLY_CLUSTER = """
    import ctypes, os, subprocess, sys, distributed, pinch

    def run_natively(command):
        return ctypes.CDLL(None).system(command.encode())

    if __name__ == "__main__":
        name, scheduler_path = sys.argv[1:3]
        options = {"dashboard_address": "127.0.0.1:0", "protocol": "tcp", "host": "127.0.0.1"}
        options["scheduler_kwargs"] = {"scheduler_file": scheduler_path, "dashboard": False}
        with distributed.Client(n_workers=1, timeout=120, **options) as client:
            pinch.open(f"{name}@1")
            command = f"{sys.executable} -m pinch cat {name}/number"
            sys.exit(eval(sys.argv[3]))
"""


@pytest.mark.parametrize(
    "expression",
    [
        "client.submit(subprocess.call, command.split()).result()",
        "client.submit(run_natively, command).result()",
        "client.submit(subprocess.call, [sys.executable, '-c', sys.argv[4], name]).result()",
    ],
)
def test_program_of_a_cluster_that_precedes_the_first_open_joins_the_run(cluster, tmp_path, name, expression):
    program = "import sys, pinch; print(pinch.open(sys.argv[1]).version[-1])"
    path = tmp_path / "scheduler.json"
    result = run_script(cluster, EARLY_CLUSTER, tmp_path, name, path, expression, program)
    assert (result.returncode, result.stdout.strip()) == (0, "1"), result.stderr
    assert result.stderr.count(": fetched ") == 1


def test_subprocess_of_the_host_reads_its_version_without_importing_pinch(cluster, tmp_path, name):
    code = """
        command = [sys.executable, "-m", "pinch", "cat", f"{name}/number"]
        print(int(client.submit(subprocess.check_output, command).result()))
        print(client.submit(read_url, url).result(), "pinch" in sys.modules)
    """
    expression = "subprocess.call([sys.executable, '-c', sys.argv[4], name, scheduler_path])"
    arguments = name, tmp_path / "scheduler.json", expression, create_client(code, "distributed")
    result = run_script(cluster, EARLY_CLUSTER, tmp_path, *arguments)
    assert (result.returncode, result.stdout) == (0, "1\n1 False\n"), result.stderr


def test_subprocess_of_the_host_is_identified_when_it_connects(cluster, tmp_path, name):
    """After `fire_and_forget`, the client's socket may be gone when the scheduler processes its graph."""
    code = """
        def hide_sockets():
            import psutil
            psutil.net_connections = lambda kind: []

        client.run_on_scheduler(hide_sockets)
        print(client.submit(read_url, url).result(), "pinch" in sys.modules)
    """
    expression = "subprocess.call([sys.executable, '-c', sys.argv[4], name, scheduler_path])"
    arguments = name, tmp_path / "scheduler.json", expression, create_client(code, "distributed")
    result = run_script(cluster, EARLY_CLUSTER, tmp_path, *arguments)
    assert (result.returncode, result.stdout) == (0, "1 False\n"), result.stderr


class TestWorkerWithBrokenInstallation:
    @pytest.fixture(params=["import absent_dependency", "raise OSError('incompatible library')"])
    def worker_variables(self, request, tmp_path):
        (tmp_path / "broken").mkdir()
        (tmp_path / "broken" / "pinch.py").write_text(request.param)
        return {"PYTHONPATH": str(tmp_path / "broken")}

    def test_task_that_reads_no_dataset_runs(self, cluster, tmp_path, name, scheduler_path):
        code = """
            pinch.open(name)
            print(client.submit(abs, -5).result(timeout=60))
        """
        result = run_script(cluster, create_client(code), tmp_path, name, scheduler_path)
        assert (result.returncode, result.stdout) == (0, "5\n"), result.stderr
