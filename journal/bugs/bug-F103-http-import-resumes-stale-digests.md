# A resumed HTTP import published a file's earlier bytes

**Found.** By the operator tester. After a refused import, a file was replaced with one of the same size and time.

**Cause.** A web server's ETag stands for the size and the time, and the cached digests were cleared only after a success.

**Fix.** Digests are cached only if the response has an object store's header. The form of the ETag was rejected as a sign,
since some servers hash the size and the time.

**Test.** `tests/integration/test_import_sources.py`: `test_interrupted_import_does_not_trust_a_web_servers_etag`.

**Cost and limits.** An interrupted import from a web server downloads everything again. It still uploads only what the
dataset lacks.

**Resuming.** It is restored where a response has a digest of the content: `Repr-Digest`, `Digest` or `X-Checksum-Sha256`
(`test_interrupted_import_resumes_if_the_server_sends_a_digest`). Elsewhere it cannot be safe. After a rewrite that keeps the size and the time,
such as `cp -p` or `rsync --inplace -t`, nginx and Apache answer HEAD, `If-Match` and `If-Range` as before. Only the bytes of the changed range
differ, and any range may be that one, so a client that skips a range is wrong for one of the two files.

Any tester, reviewer or developer that this file credits was a model.
