# The baseline

The baseline commit is `49bd4bde4be6aa80a9e5145f9e4851112a046b91`.
