from tests.support.runs import Analysis
from tests.support.trees import create_random_bytes

MIB = 1 << 20
PREPARED_READS = """
    import os, random
    from pinch.worker.client.reader import AgentClient, VersionReader
    from pinch.worker.ipc.messages import AGENT_ADDRESS_VARIABLE
    from pinch.worker.mount.filesystem.replies import ReplyBuffer
    reader = VersionReader(AgentClient(os.environ[AGENT_ADDRESS_VARIABLE]), "{label}")
    files = [reader.manifest.find_file(name) for name in (b"a.bin", b"b.bin")]
    contents = {{file.path: reader.read(file, 0, file.entry.size) for file in files}}
    buffer, generator = ReplyBuffer(reader), random.Random(1)
    read_bytes, prepared_count = sum(map(len, contents.values())), 0
    for _ in range(100):
        length = generator.choice([1 << 20, generator.randrange(128 << 10, 1 << 20)])
        offset, stride = generator.randrange(5 << 20), generator.choice([length, 300_000, -200_001, 0])
        for offset in [offset + index * stride for index in range(6)]:
            file = files[generator.random() < 0.1]
            request_length = generator.choice([length] * 5 + [200_000, 1 << 20])
            if 0 <= offset < file.entry.size:
                reply = buffer.read_if_cached(file, offset, request_length, 0)
                assert reply == contents[file.path][offset : offset + request_length]
                read_bytes += len(reply)
                for _ in range(generator.randrange(20)):
                    buffer.prepare_reply()
                prepared_count += bool(buffer._prepared_bytes)
    assert prepared_count > 100
    print(read_bytes)
"""


def test_prepared_replies_have_the_right_bytes_and_add_no_access(cluster, tmp_path):
    files = {"a.bin": create_random_bytes(5 * MIB + 123, 1), "b.bin": create_random_bytes(5 * MIB, 2)}
    version = cluster.publish_files(files)
    code, options = PREPARED_READS.format(label=version.label), ["--no-mount", "--cache-budget", "128MiB"]
    outcome = Analysis(cluster, version.label, code, tmp_path, options).finish()
    assert outcome.report["bytes_read"] == int(outcome.stdout)
