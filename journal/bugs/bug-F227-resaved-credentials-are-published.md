# Credentials that an editor had saved again were published

**Found.** By the operator tester. A UTF-16 `client.toml` and an indented `credentials.json` were published, and a reader then acted as an administrator.

**Cause.** The patterns matched only the bytes that Pinch writes, although it reads those other forms too.

**Fix.** UTF-16 with a byte order mark is decoded first, and JSON may have any whitespace.

**Test.** `tests/integration/test_versions.py`: `test_credentials_that_an_editor_has_saved_are_not_published`.

**Cost and limits.** UTF-16 doubles a file's size, so those of up to 4 KiB are searched.

**Without a byte order mark.** A later tester's lead was that such a file is still published. Null bytes are now removed before the search, which covers both byte orders
(`test_token_in_utf_16_without_a_mark_is_not_published`).

Any tester, reviewer or developer that this file credits was a model.
