# F565: one lost response to CompleteMultipartUpload failed an export

**Found by** the reviewer of the design.

**Cause.** MinIO answers the repetition with NoSuchUpload, which is a permanent error.

**Fix.** After a retry, that error means success if the key, which was empty, has an object of the expected size. The export's last listing compares its ETag.

**Test.** `tests/integration/test_bucket_export.py::test_lost_response_to_the_completion_of_an_upload_is_no_failure`.

Any tester, reviewer or developer that this file credits was a model.
