# F529: any capability disabled namespaces

- **Found by:** a model tester.
- **How it showed:** with the ambient CAP_WAKE_ALARM of systemd 254, a second run of a version was refused.
- **Cause:** any effective capability was taken for CAP_SYS_ADMIN.
- **Fix:** only that one and the two that override file permissions keep a run out of a user namespace. Without the latter, the analysis could take files for absent.
- **Cost:** the analysis loses other ambient capabilities, unless it has `--mount-path`.
- **Test:** `tests/integration/test_default_paths.py::test_user_with_an_ambient_capability_has_namespaces`
