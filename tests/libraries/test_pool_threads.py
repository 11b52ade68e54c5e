"""A thread must not fork its pool while another thread's pool imports a module."""

from tests.support.runs import run_script


def test_connection_is_not_created_during_the_import_for_another_thread(cluster, tmp_path):
    code = """
        import multiprocessing.connection, sys, threading, pinch

        MODULE_NAME = "pinch.worker.client.attachment"

        def create_pipe():
            multiprocessing.Pipe()
            print(hasattr(sys.modules[MODULE_NAME], "export_started_run"))

        def start_thread_during_import(event, _):
            if event == "import" and MODULE_NAME in sys.modules and not thread.ident:
                thread.start()
                thread.join(2)

        thread = threading.Thread(target=create_pipe)
        sys.addaudithook(start_thread_during_import)
        multiprocessing.Pipe()
        thread.join()
    """
    result = run_script(cluster, code, tmp_path)
    assert (result.returncode, result.stdout) == (0, "True\n"), result.stderr
