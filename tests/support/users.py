"""Runs commands without root."""

NOBODY_ID = 65534
# The one capability lets the user read a checkout and an interpreter that are in root's home directory.
AS_NOBODY = [
    *("setpriv", f"--reuid={NOBODY_ID}", f"--regid={NOBODY_ID}", "--clear-groups"),
    *("--inh-caps=+dac_read_search", "--ambient-caps=+dac_read_search"),
]
