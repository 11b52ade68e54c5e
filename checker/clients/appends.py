"""No acknowledged append, import or saved result is lost or altered."""

import hashlib
import re
import threading
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from checker.trees import CHUNK_BYTES
from checker.workflows import Workflow

CONFLICT_PATH = "sessions/conflict.bin"


def check_content(
    workflow: Workflow, step: str, contents: dict[str, bytes], reference: str = "$DATASET"
) -> None:
    script = f"rm -rf copy; pinch export {reference} copy --processes 1 >&2; "
    script += "cd copy; find * -type f | sort | xargs sha256sum"
    lines = [f"{hashlib.sha256(contents[path]).hexdigest()}  {path}\n" for path in sorted(contents)]
    workflow.run_step(step, script, "".join(lines))


def publish_base(workflow: Workflow) -> dict[str, bytes]:
    contents = {f"sub-{index}/raw.bin": workflow.random.randbytes(100_000) for index in range(8)}
    workflow.write_files("source", contents)
    workflow.publish_source()
    return contents


def append_concurrently(workflow: Workflow) -> None:
    contents = publish_base(workflow)
    paths = ["sessions/rig-0.bin", "sessions/rig-1.bin", CONFLICT_PATH, CONFLICT_PATH]
    additions = [{path: workflow.random.randbytes(100_000)} for path in paths]

    def append_session(index: int) -> bool:
        workflow.write_files(f"rig-{index}", additions[index])
        script = f"pinch publish rig-{index} $DATASET --base $DATASET --processes 1"
        return not workflow.run_step(
            "append", script, None, [0, 2] if paths[index] == CONFLICT_PATH else [0]
        )["status"]

    def delete_base() -> None:
        workflow.run_step("delete the base", "pinch delete $DATASET@1")
        workflow.load.history.append("gc", **workflow.pinch.call("gc", workflow.dataset, "--force"))

    with ThreadPoolExecutor(len(paths)) as pool:
        appends = [pool.submit(append_session, index) for index in range(len(paths))]
        appends[0].result()
        delete_base()
    successes = [addition for addition, append in zip(additions, appends, strict=True) if append.result()]
    workflow.record_observation("successful appends", len(successes), len(paths) - 1)
    for addition in successes:
        contents |= addition
    workflow.run_step("remove", "pinch publish $DATASET --base $DATASET --remove sub-0")
    del contents["sub-0/raw.bin"]
    check_content(workflow, "content after the appends", contents)


def import_url(workflow: Workflow) -> None:
    contents = publish_base(workflow)
    revisions = [workflow.random.randbytes(CHUNK_BYTES + 70_000) for _ in range(2)]
    # The first response is cut short, and the object changes with the second.
    actions = ["replace", "interrupt"]

    class ObjectHandler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            content = revisions[-1]
            match = re.fullmatch(r"bytes=(\d+)-(\d+)", self.headers.get("Range", ""))
            body = content[int(match[1]) : int(match[2]) + 1] if match else content
            self.send_response(206 if match else 200)
            self.send_header("Content-Length", str(len(body)))
            self.send_header("ETag", f'"{content[:16].hex()}"')
            if match:
                self.send_header("Content-Range", f"bytes {match[1]}-{match[2]}/{len(content)}")
            self.end_headers()
            if self.command == "GET":
                action = actions.pop() if actions and len(body) > 1 else None
                if action == "replace":
                    revisions.pop()
                self.wfile.write(body[: len(body) // 2] if action == "interrupt" else body)

        do_HEAD = do_GET  # noqa: N815

        def log_message(self, *arguments: object) -> None:
            """The history has each command's result."""

    with ThreadingHTTPServer(("127.0.0.1", 0), ObjectHandler) as server:
        threading.Thread(target=server.serve_forever, args=(0.05,)).start()
        url = f"http://127.0.0.1:{server.server_port}/imported.bin"
        script = f"no_proxy=127.0.0.1 pinch publish {url} $DATASET --base $DATASET --processes 1"
        try:
            workflow.run_step("import of a changing object", script, "", [2], ["imported.bin: it changed"])
            workflow.run_step("import", script)
        finally:
            server.shutdown()
    check_content(workflow, "content after the import", contents | {"imported.bin": revisions[0]})


def save_results(workflow: Workflow) -> None:
    contents = publish_base(workflow)

    def run_task(index: int) -> None:
        analysis = f"cp {{data}}/sub-{index}/raw.bin {{data}}/sub-{index}/result.bin"
        workflow.run_step("run", f"pinch run $DATASET@1 --output-directory output-{index} -- {analysis}")
        workflow.run_step("save", f"pinch save output-{index} $DATASET sub-{index} --processes 1")
        contents[f"sub-{index}/result.bin"] = contents[f"sub-{index}/raw.bin"]

    with ThreadPoolExecutor(2) as pool:
        list(pool.map(run_task, range(2)))
    check_content(workflow, "content after saving", contents)
