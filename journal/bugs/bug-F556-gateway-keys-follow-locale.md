# `{s3}` listed nothing below a name that is not ASCII, in a Latin-1 locale

Found by a model tester and a model reviewer. The run exited with 0.

**Cause.** The gateway converted keys with `os.fsencode`, which follows the locale.

**Fix.** `encode_key` and `decode_key` in `model/names.py` convert every key and URL as UTF-8.

**Test.** `tests/libraries/test_gateway_namespace.py` compares random trees through each interface, in Latin-1 and ASCII locales.
