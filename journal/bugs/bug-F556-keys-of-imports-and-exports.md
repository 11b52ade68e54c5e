# F556: imports and exports converted keys with the locale

**Found by** the tester of public reports. In a Latin-1 locale, an export wrote `10Âµm` for `10µm`.

**Cause.** Keys and the names in archives went through `os.fsencode` and `os.fsdecode`.

**Fix.** They use `encode_key` and `decode_key`, like the gateway. A URL on the command line is UTF-8 too, unless its bytes are no UTF-8. Local paths keep the locale's encoding.

**Test.** `tests/integration/test_bucket_export.py::test_keys_are_utf8_in_any_locale`.

Any tester, reviewer or developer that this file credits was a model.
